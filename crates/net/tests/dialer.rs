//! The dialer against a scripted server, over real sockets and TLS.

use std::io::{self, Read};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use deputy_net::{
    Addresses, Authority, BlockingLink, ClientKey, Credentials, DialEvent, Dialer, Greeting, GreetingReply,
    Link, LinkError, MAX_GREETING_BYTES, Purpose, Role, Roster, ToClient, ToServer,
};
use deputy_proto::{Batch, MAX_REQUEST_BYTES, Refusal, Reply, Request, Seq, ServerId, ShardId};
use socket2::{SockFilter, SockRef};

const PATIENCE: Duration = Duration::from_secs(60);
const SERVER: ServerId = ServerId(7);
const CLIENT: ClientKey = ClientKey(3);
const SHARD: ShardId = ShardId(2);
const DROP_ALL: [SockFilter; 1] = [SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0)];

/// Runs `script` on each connection, in a thread of its own.
fn serve(credentials: Credentials, script: fn(BlockingLink) -> Result<(), LinkError>) -> String {
    serve_on(TcpListener::bind("127.0.0.1:0").unwrap(), usize::MAX, credentials, script)
}

fn serve_on(
    listener: TcpListener,
    connections: usize,
    credentials: Credentials,
    script: fn(BlockingLink) -> Result<(), LinkError>,
) -> String {
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for socket in listener.incoming().flatten().take(connections) {
            socket.set_nonblocking(true).unwrap();
            let link = Link::accept(&credentials, mio::net::TcpStream::from_std(socket)).unwrap();
            thread::spawn(move || script(BlockingLink::new(link)));
        }
    });
    address
}

fn admit(link: &mut BlockingLink) -> Result<(), LinkError> {
    assert_eq!(
        link.receive_with(MAX_GREETING_BYTES, PATIENCE, |frame| Greeting::read(frame, Default::default()))?.0,
        Purpose::Sessions
    );
    link.send(&GreetingReply::new(Ok(())))
}

fn confirm(link: &mut BlockingLink) -> Result<(), LinkError> {
    let ToServer { shard, request } = link.receive(MAX_REQUEST_BYTES, PATIENCE)?;
    let Request::Batch(Batch { seq, records }) = request else { panic!("{request:?}") };
    link.send(&ToClient::Reply(
        shard,
        Reply::Saved { through: seq, credit: records.len() as u32, window: 0, is_overfull: false },
    ))
}

fn confirm_all(mut link: BlockingLink) -> Result<(), LinkError> {
    admit(&mut link)?;
    loop {
        confirm(&mut link)?;
    }
}

fn dialer(authority: &Authority, address: String, round_trip: Duration) -> Dialer {
    Dialer::new(&authority.issue(Role::Client).unwrap(), [(SERVER, address)].into(), round_trip).unwrap()
}

fn pair(script: fn(BlockingLink) -> Result<(), LinkError>, round_trip: Duration) -> Dialer {
    let authority = Authority::generate().unwrap();
    dialer(&authority, serve(authority.issue(Role::Server(SERVER)).unwrap(), script), round_trip)
}

fn pair_on(
    listener: TcpListener,
    connections: usize,
    script: fn(BlockingLink) -> Result<(), LinkError>,
) -> Dialer {
    let authority = Authority::generate().unwrap();
    let address = serve_on(listener, connections, authority.issue(Role::Server(SERVER)).unwrap(), script);
    dialer(&authority, address, Duration::ZERO)
}

fn batch(seq: u64, bytes: usize) -> Request {
    Request::Batch(Batch { seq: Seq(seq), records: vec![0; bytes].into() })
}

fn next(dialer: &mut Dialer) -> DialEvent {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(event) = dialer.poll_event() {
            return event;
        }
        assert!(Instant::now() < deadline, "nothing happened");
        dialer.turn(None).unwrap();
    }
}

fn next_saved(dialer: &mut Dialer) -> (ClientKey, u64, usize) {
    match next(dialer) {
        DialEvent::Reply {
            client,
            server: SERVER,
            shard: SHARD,
            reply: Reply::Saved { through, credit, .. },
        } => (client, through.0, credit as usize),
        other => panic!("{other:?}"),
    }
}

fn next_disconnection(dialer: &mut Dialer) -> String {
    match next(dialer) {
        DialEvent::Disconnected { client: CLIENT, server: SERVER, reason } => reason,
        other => panic!("{other:?}"),
    }
}

#[test]
fn each_client_gets_its_own_replies_in_order_whatever_their_size() {
    let mut dialer = pair(confirm_all, Duration::from_micros(500));
    let size = |client: u32, seq: u64| (client as usize * 7919 + seq as usize * 104_729) % (1 << (seq % 22));
    for seq in 1..=44 {
        for client in 0..20 {
            dialer.send(ClientKey(client), SERVER, SHARD, &batch(seq, size(client, seq)));
        }
    }
    let (mut seen, mut total) = ([0; 20], 0);
    for _ in 0..20 * 44 {
        let (ClientKey(client), seq, bytes) = next_saved(&mut dialer);
        seen[client as usize] += 1;
        assert_eq!((seq, bytes), (seen[client as usize], size(client, seq)));
        total += bytes as u64;
    }
    assert!(dialer.traffic().sent_bytes > total && dialer.traffic().received_bytes > 0);
}

#[test]
fn a_reply_that_trickles_in_is_reported_before_it_is_whole() {
    let authority = Authority::generate().unwrap();
    let server = serve(authority.issue(Role::Server(SERVER)).unwrap(), |mut link| {
        admit(&mut link)?;
        link.send(&ToClient::Reply(SHARD, Reply::Refused(Refusal::Limit("long".repeat(1 << 20)))))?;
        confirm(&mut link)
    });
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut dialer = dialer(&authority, relay.local_addr().unwrap().to_string(), Duration::ZERO);
    thread::spawn(move || -> io::Result<()> {
        let (near, far) = (relay.accept()?.0, TcpStream::connect(server)?);
        let (mut from, mut to) = (near.try_clone()?, far.try_clone()?);
        thread::spawn(move || io::copy(&mut from, &mut to));
        let mut bytes = [0; 8 << 10];
        while let len @ 1.. = (&far).read(&mut bytes)? {
            io::Write::write_all(&mut &near, &bytes[..len])?;
            thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    });
    dialer.send(CLIENT, SERVER, SHARD, &batch(1, 0));
    assert!(matches!(next(&mut dialer), DialEvent::Receiving { client: CLIENT, server: SERVER }));
}

#[test]
fn no_exchange_beats_the_added_round_trip() {
    let round_trip = Duration::from_millis(3);
    let mut dialer = pair(confirm_all, round_trip);
    for seq in 1..50 {
        let start = Instant::now();
        dialer.send(CLIENT, SERVER, SHARD, &batch(seq, 0));
        next_saved(&mut dialer);
        assert!(start.elapsed() >= round_trip);
    }
}

#[test]
fn what_is_sent_before_a_disconnection_is_known_never_starts_the_next_connection() {
    let mut dialer =
        pair(|mut link| admit(&mut link).and_then(|()| confirm(&mut link)), Duration::from_millis(50));
    dialer.send(CLIENT, SERVER, SHARD, &batch(1, 0));
    assert_eq!(next_saved(&mut dialer).1, 1);
    dialer.send(CLIENT, SERVER, SHARD, &batch(2, 0));
    next_disconnection(&mut dialer);
    dialer.send(CLIENT, SERVER, SHARD, &batch(3, 0));
    assert_eq!(next_saved(&mut dialer).1, 3);
}

#[test]
fn a_closed_port_is_named_and_tried_less_and_less_often() {
    let mut dialer = dialer(&Authority::generate().unwrap(), "127.0.0.1:1".into(), Duration::ZERO);
    let start = Instant::now();
    for _ in 0..8 {
        dialer.send(CLIENT, SERVER, SHARD, &batch(1, 0));
        let reason = next_disconnection(&mut dialer);
        assert!(reason.contains("127.0.0.1:1") && reason.contains("refused"), "{reason}");
    }
    assert!(start.elapsed() >= Duration::from_millis(400));
}

#[test]
fn a_server_that_falls_silent_is_given_up() {
    let fall_silent = |mut link| {
        admit(&mut link)?;
        confirm(&mut link)?;
        loop {
            thread::park();
        }
    };
    let mut dialer = pair(fall_silent, Duration::ZERO);
    dialer.send(CLIENT, SERVER, SHARD, &batch(1, 0));
    next_saved(&mut dialer);
    assert!(next_disconnection(&mut dialer).contains("no answer"));
}

#[test]
fn heartbeats_keep_an_idle_connection() {
    let mut dialer = pair(confirm_all, Duration::ZERO);
    dialer.send(CLIENT, SERVER, SHARD, &batch(1, 0));
    next_saved(&mut dialer);
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(9) {
        dialer.turn(None).unwrap();
    }
    dialer.send(CLIENT, SERVER, SHARD, &batch(2, 0));
    assert_eq!(next_saved(&mut dialer).1, 2);
}

#[test]
fn only_the_dialled_server_of_this_cluster_is_believed() {
    let (ours, foreign) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    for (authority, role) in [
        (&ours, Role::Client),
        (&ours, Role::Admin),
        (&ours, Role::Server(SERVER.next())),
        (&foreign, Role::Server(SERVER)),
    ] {
        let mut dialer = dialer(&ours, serve(authority.issue(role).unwrap(), confirm_all), Duration::ZERO);
        dialer.send(CLIENT, SERVER, SHARD, &batch(1, 0));
        let reason = next_disconnection(&mut dialer);
        assert!(reason.contains("invalid peer certificate"), "{role}: {reason}");
    }
}

#[test]
fn a_refused_greeting_reaches_the_client() {
    let refuse = |mut link: BlockingLink| {
        link.receive_with(MAX_GREETING_BYTES, PATIENCE, |frame| Greeting::read(frame, Default::default()))?;
        link.send(&GreetingReply::new(Err(Refusal::Forbidden)))?;
        confirm(&mut link)
    };
    let mut dialer = pair(refuse, Duration::ZERO);
    dialer.send(CLIENT, SERVER, SHARD, &batch(1, 0));
    assert!(matches!(next(&mut dialer), DialEvent::Reply { reply: Reply::Refused(Refusal::Forbidden), .. }));
    next_disconnection(&mut dialer);
}

#[test]
fn only_a_newer_roster_is_followed_and_a_known_server_keeps_its_address() {
    let announce = |mut link| {
        admit(&mut link)?;
        for (generation, other) in [(2, 9), (1, 8), (2, 9)] {
            let addresses = Addresses::from([SERVER, ServerId(other)].map(|id| (id, "127.0.0.1:1".into())));
            link.send(&ToClient::Roster(Roster { generation, addresses, ..Roster::default() }))?;
        }
        confirm(&mut link)
    };
    let mut dialer = pair(announce, Duration::ZERO);
    dialer.send(CLIENT, SERVER, SHARD, &batch(1, 0));
    assert!(matches!(next(&mut dialer), DialEvent::Servers(servers) if servers == [SERVER, ServerId(9)]));
    next_saved(&mut dialer);
    next_disconnection(&mut dialer);
    dialer.send(CLIENT, SERVER, SHARD, &batch(2, 0));
    assert_eq!(next_saved(&mut dialer).1, 2);
}

#[test]
fn a_host_name_is_resolved() {
    let authority = Authority::generate().unwrap();
    let address = serve(authority.issue(Role::Server(SERVER)).unwrap(), confirm_all);
    let mut dialer = dialer(&authority, address.replace("127.0.0.1", "localhost"), Duration::ZERO);
    let answered = (0..100).any(|_| {
        dialer.send(CLIENT, SERVER, SHARD, &batch(1, 0));
        matches!(next(&mut dialer), DialEvent::Reply { .. })
    });
    assert!(answered);
}

/// TCP's own retries would come 0.2, 0.6, 1.4, 3.0 and 6.2 s into the cut.
#[test]
fn a_request_that_was_sent_during_a_cut_is_answered_soon_after_its_end() {
    const CUT: Duration = Duration::from_millis(3700);
    fn with_a_cut(mut link: BlockingLink) -> Result<(), LinkError> {
        admit(&mut link)?;
        confirm(&mut link)?;
        SockRef::from(&link).attach_filter(&DROP_ALL)?;
        link.send(&ToClient::Reply(SHARD, Reply::Pong))?;
        thread::sleep(CUT);
        SockRef::from(&link).detach_filter()?;
        loop {
            confirm(&mut link)?;
        }
    }
    // The server takes no second connection, so the first has to wake by itself.
    let mut dialer = pair_on(TcpListener::bind("127.0.0.1:0").unwrap(), 1, with_a_cut);
    dialer.send(CLIENT, SERVER, SHARD, &batch(1, 0));
    next_saved(&mut dialer);
    assert!(matches!(next(&mut dialer), DialEvent::Reply { reply: Reply::Pong, .. }));

    let cut_ends = Instant::now() + CUT;
    dialer.send(CLIENT, SERVER, SHARD, &batch(2, 0));
    next_saved(&mut dialer);
    assert!(cut_ends.elapsed() < Duration::from_secs(2), "it came {:?} after the cut", cut_ends.elapsed());
}

#[test]
fn a_connection_that_loses_packets_is_given_up_once_a_new_one_gets_through() {
    fn going_deaf(mut link: BlockingLink) -> Result<(), LinkError> {
        admit(&mut link)?;
        confirm(&mut link)?;
        SockRef::from(&link).attach_filter(&DROP_ALL)?;
        link.send(&ToClient::Reply(SHARD, Reply::Pong))?;
        thread::sleep(PATIENCE);
        Ok(())
    }
    let mut dialer = pair(going_deaf, Duration::ZERO);
    dialer.send(CLIENT, SERVER, SHARD, &batch(1, 0));
    next_saved(&mut dialer);
    assert!(matches!(next(&mut dialer), DialEvent::Reply { reply: Reply::Pong, .. }));
    let reason = loop {
        dialer.send(CLIENT, SERVER, SHARD, &batch(2, 0));
        dialer.turn(None).unwrap();
        if let Some(DialEvent::Disconnected { reason, .. }) = dialer.poll_event() {
            break reason;
        }
    };
    assert!(reason.contains("a new connection is quicker"), "{reason}");
}

#[test]
fn a_server_that_is_only_slow_is_not_dialled_again() {
    fn slow(mut link: BlockingLink) -> Result<(), LinkError> {
        thread::sleep(Duration::from_millis(1500));
        admit(&mut link)?;
        thread::sleep(Duration::from_millis(1500));
        loop {
            confirm(&mut link)?;
        }
    }
    let mut dialer = pair(slow, Duration::ZERO);
    dialer.send(CLIENT, SERVER, SHARD, &batch(1, 2 << 20));
    next_saved(&mut dialer);
}

/// TCP's own second try would come after a second.
#[test]
fn a_dial_that_was_lost_is_repeated_without_losing_what_waits_for_it() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let door = listener.try_clone().unwrap();
    SockRef::from(&door).attach_filter(&DROP_ALL).unwrap();
    let mut dialer = pair_on(listener, 1, confirm_all);
    dialer.send(CLIENT, SERVER, SHARD, &batch(1, 0));
    dialer.flush();
    thread::sleep(Duration::from_millis(100));
    SockRef::from(&door).detach_filter().unwrap();
    next_saved(&mut dialer);
}
