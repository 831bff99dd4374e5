//! A sender of server 1, with the test in the place of server 0.

use std::net::TcpListener;

use deputy_net::{Authority, Greeting, GreetingReply, Link, MAX_GREETING_BYTES, Role};
use deputy_proto::ShardId;

use super::*;

/// Only so that a hang ends with a message.
const PATIENCE: Duration = Duration::from_secs(90);

struct Rig {
    listener: TcpListener,
    credentials: [Credentials; 2],
    sender: Sender,
}

impl Rig {
    fn new(sharing: Sharing) -> Rig {
        let (authority, listener) =
            (Authority::generate().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let credentials = [0, 1].map(|id| authority.issue(Role::Server(ServerId(id))).unwrap());
        let address = listener.local_addr().unwrap().to_string();
        let sender = Sender::start("to", ServerId(0), &address, &credentials[1], &Arc::default(), sharing);
        Rig { listener, credentials, sender }
    }

    fn accept(listener: &TcpListener, credentials: &Credentials) -> BlockingLink {
        let socket = listener.accept().unwrap().0;
        socket.set_nonblocking(true).unwrap();
        let mut link =
            BlockingLink::new(Link::accept(credentials, mio::net::TcpStream::from_std(socket)).unwrap());
        link.receive_with(MAX_GREETING_BYTES, PATIENCE, |it| Greeting::read(it, credentials.cluster()))
            .unwrap();
        link.send(&GreetingReply::new(Ok(()))).unwrap();
        link
    }

    /// The far end of the connection that the sender has dialled, and the nonce of its invitation.
    fn invited(&self) -> (BlockingLink, u64) {
        let mut link = Rig::accept(&self.listener, &self.credentials[0]);
        let PeerFrame::Invitation(nonce) = next(&mut link) else { panic!("no invitation came") };
        (link, nonce)
    }

    /// Offers a connection from server 0. Returns its ends there and at server 1.
    fn offer(&self, nonce: u64) -> (BlockingLink, BlockingLink) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, [first, second]) = (listener.local_addr().unwrap().to_string(), &self.credentials);
        let (far, near) = thread::scope(|scope| {
            let near = scope.spawn(|| Rig::accept(&listener, second));
            (BlockingLink::dial(first, ServerId(1), &address, Purpose::Peer, PATIENCE), near.join().unwrap())
        });
        self.sender.on_offer(nonce, near.writer());
        (far.unwrap(), near)
    }

    fn send(&self, number: u16, bytes: usize, urgency: Urgency) {
        let frame =
            PeerFrame::Census { shard: ShardId(number), census: vec![0; bytes].into(), may_relay: false };
        self.sender.send([(frame, urgency)].into_iter());
    }
}

fn next(link: &mut BlockingLink) -> PeerFrame {
    link.receive(usize::MAX, PATIENCE).unwrap()
}

fn next_number(link: &mut BlockingLink) -> u16 {
    let PeerFrame::Census { shard, .. } = next(link) else { panic!("another frame came") };
    shard.0
}

#[test]
fn frames_of_any_size_and_urgency_keep_their_order_and_a_full_socket_holds_up_no_caller() {
    let rig = Rig::new(Sharing::Never);
    let mut link = Rig::accept(&rig.listener, &rig.credentials[0]);
    let mut rng = fastrand::Rng::with_seed(1);
    // Far more than sockets hold, and nobody reads meanwhile. The last is not urgent, so nothing takes it along.
    for number in 0..2000 {
        let bytes = [10, SMALL_BYTES / 2, 2 * SMALL_BYTES][rng.usize(..3)];
        rig.send(number, bytes, if rng.bool() { Urgency::Now } else { Urgency::Soon });
    }
    (0..2000).for_each(|number| assert_eq!(next_number(&mut link), number));
    for number in 0..5 {
        rig.send(number, 10, Urgency::Soon);
        assert_eq!(next_number(&mut link), number);
    }
}

#[test]
fn frames_go_on_the_latest_connection_that_the_invited_server_has_offered_for_as_long_as_that_lasts() {
    let rig = Rig::new(Sharing::Invites);
    let (mut own, nonce) = rig.invited();
    let mut offers = Vec::new();
    for number in 0..2 {
        offers.push(rig.offer(nonce));
        rig.send(number, 10, Urgency::Now);
        assert_eq!(next_number(&mut offers[usize::from(number)].0), number);
    }
    drop(offers);
    // One frame may be lost with the connection, as with any other.
    let is_back = |_: &_| {
        rig.send(2, 10, Urgency::Now);
        own.try_receive::<PeerFrame>(usize::MAX).unwrap().is_some()
    };
    assert!((0..360).find(is_back).is_some() && rig.sender.is_connected());
}

#[test]
fn a_copy_of_a_server_that_is_not_at_its_address_is_sent_nothing() {
    let rig = Rig::new(Sharing::Invites);
    let (own, former_nonce) = rig.invited();
    let _offer = rig.offer(former_nonce);
    drop(own);
    let (mut own, nonce) = rig.invited();
    let _offers = [former_nonce, !nonce].map(|nonce| rig.offer(nonce));
    rig.send(7, 10, Urgency::Now);
    assert_eq!(next_number(&mut own), 7);
}

#[test]
fn an_invitation_is_answered_on_each_connection_and_what_comes_back_on_those_is_read() {
    let (reader, (read, links)) = (Reader::default(), std::sync::mpsc::channel());
    reader.get_or_init(|| Box::new(move |_, link| read.send(link).map_err(io::Error::other)));
    let rig = Rig::new(Sharing::Offers(reader));
    rig.sender.on_invitation(9);
    for _ in 0..2 {
        let mut far = Rig::accept(&rig.listener, &rig.credentials[0]);
        assert!(matches!(next(&mut far), PeerFrame::Offer(9)));
        far.send(&PeerFrame::Vouch).unwrap();
        assert!(matches!(next(&mut links.recv().unwrap()), PeerFrame::Vouch));
    }
}
