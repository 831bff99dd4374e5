//! What stands between a client and an S3 service may say "success" when it has done nothing, or hand over half an answer.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::thread;
use std::time::Instant;

use bytes::Bytes;
use deputy_packs::{DEFAULT_CACHE_BYTES, Packs};
use deputy_proto::{ServerId, Stamp};
use deputy_store::{MarksWriter, Store, StoreError};

use crate::site::{SERVER, Site, eventually, pack, read, start_upload, wait};

const ERROR: &str = "<?xml version=\"1.0\"?><Error><Code>InternalError</Code></Error>";
const PAGE: &str = "<html><body>Back soon</body></html>";

/// Passes a request on to the service, and returns the answer.
pub(crate) type Service<'a> = &'a dyn Fn() -> Vec<u8>;

/// The store of `site` through a gateway, which has `answer` say what to reply to the first line of each request.
pub(crate) fn behind(
    site: &Site,
    answer: impl Fn(&str, Service<'_>) -> Vec<u8> + Send + Sync + 'static,
) -> Store {
    behind_one_that_reads_headers(site, move |head, service| answer(head.lines().next().unwrap(), service))
}

pub(crate) fn behind_one_that_reads_headers(
    site: &Site,
    answer: impl Fn(&str, Service<'_>) -> Vec<u8> + Send + Sync + 'static,
) -> Store {
    let (listener, mut cluster) = (TcpListener::bind("127.0.0.1:0").unwrap(), site.cluster.clone());
    let deputy_cluster::Store::S3 { endpoint: Some(endpoint), .. } = &mut cluster.store else { panic!() };
    let service = std::mem::replace(endpoint, format!("http://{}", listener.local_addr().unwrap()));
    let serve = Arc::new(move |mut client: TcpStream| -> io::Result<()> {
        let (mut reader, mut head) = (BufReader::new(&client), String::new());
        while reader.read_line(&mut head)? > 2 {}
        let len = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut request = format!("{}\r\nconnection: close\r\n\r\n", head.trim_end()).into_bytes();
        reader.take(len.unwrap_or(0)).read_to_end(&mut request)?;
        let pass_on = || {
            let mut stream = TcpStream::connect(service.trim_start_matches("http://")).unwrap();
            let mut reply = Vec::new();
            stream.write_all(&request).and_then(|()| stream.read_to_end(&mut reply)).unwrap();
            reply
        };
        if head.is_empty() { Ok(()) } else { client.write_all(&answer(&head, &pass_on)) }
    });
    thread::spawn(move || {
        for (client, serve) in listener.incoming().flatten().zip(std::iter::repeat(serve)) {
            thread::spawn(move || serve(client));
        }
    });
    site.open(&cluster, SERVER)
}

pub(crate) fn reply(status: &str, body: &str) -> Vec<u8> {
    let headers = format!("etag: \"1\"\r\nconnection: close\r\ncontent-length: {}", body.len());
    format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}").into_bytes()
}

/// Without its last `bytes`, as a gateway that has lost the service passes on what it has got.
fn cut_short(reply: &[u8], bytes: usize) -> Vec<u8> {
    let (head, body) = reply.split_at(reply.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
    let length = |len| format!("content-length: {len}\r\n");
    let head = String::from_utf8_lossy(head).replace(&length(body.len()), &length(body.len() - bytes));
    [head.as_bytes(), &body[..body.len() - bytes]].concat()
}

#[test]
fn an_upload_that_is_answered_with_a_page_or_sent_elsewhere_is_made_again() {
    let site = Site::garage();
    let lies = [reply("200 OK", ERROR), reply("200 OK", PAGE), reply("303 See Other\r\nlocation: /away", "")];
    for (pack, lie) in (1..).map(pack).zip(lies) {
        let uploads = AtomicU32::new(0);
        let store = behind(&site, move |request, service| match request {
            _ if request.contains("/away") => reply("200 OK", ""),
            _ if request.starts_with("PUT") && uploads.fetch_add(1, SeqCst) < 4 => lie.clone(),
            _ => service(),
        });
        wait(start_upload(&Packs::new(store, DEFAULT_CACHE_BYTES), pack, 10_000));
        assert_eq!(read(&site.client(), pack, 0, 10_000), Ok(()), "{pack}");
    }
}

#[test]
fn a_page_is_no_receipt_for_a_ticket_or_for_its_deletion() {
    let site = Site::garage();
    site.store().add_ticket(0).unwrap();
    for page in [ERROR, PAGE] {
        let store = behind(&site, move |request, service| match request {
            _ if request.starts_with("HEAD") || request.starts_with("GET") => service(),
            _ => reply("200 OK", page),
        });
        assert_eq!((store.add_ticket(1).is_ok(), store.delete_tickets_below(1).is_ok()), (false, false));
    }
}

/// A cold start would take old disks for current, and the collector would then delete all that they lack.
#[test]
fn marks_that_cannot_be_listed_or_fetched_are_not_taken_for_none() {
    let (site, server) = (Site::garage(), ServerId(1));
    MarksWriter::new(site.store(), server).write("far".into()).unwrap();
    let marks = |store: Store| {
        let objects = store.marks(server).ok()?.into_iter();
        objects.map(|(name, object)| Some((name.server(), object.ok()?))).collect::<Option<Vec<_>>>()
    };
    assert_eq!(marks(behind(&site, |_, service| service())), Some(vec![(server, "far".into())]));

    let unfinished = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>";
    let cut_off = "<ListBucketResult><IsTruncated>false</IsTruncated>";
    let (broken_off, closed) = (format!("{cut_off}{ERROR}"), format!("{cut_off}{ERROR}</ListBucketResult>"));
    let listings = [ERROR, PAGE, "", unfinished, cut_off, &broken_off, &closed]
        .map(|body| ("list-type", Some(reply("200 OK", body))));
    let objects = [Some(reply("404 Not Found", "")), None].map(|lie| ("/marks/", lie));
    let believed = listings.into_iter().chain(objects).enumerate().filter_map(|(number, (target, lie))| {
        let store = behind(&site, move |request, service| match &lie {
            _ if !(request.starts_with("GET") && request.contains(target)) => service(),
            Some(lie) => lie.clone(),
            None => cut_short(&service(), 1),
        });
        Some((number, marks(store)?))
    });
    assert_eq!(Vec::from_iter(believed), []);
}

/// A cold start waits for this, and could record itself by a write instead. Other calls are given a minute.
#[test]
fn a_ticket_whose_deletion_hangs_is_soon_given_up() {
    let site = Site::garage();
    site.store().add_ticket(0).unwrap();
    let store = behind(&site, |request, service| {
        while !request.starts_with("GET") && !request.starts_with("HEAD") {
            thread::park();
        }
        service()
    });
    let started = Instant::now();
    assert!(store.delete_tickets_below(1).is_err());
    assert!(started.elapsed().as_secs() < 55);
}

#[test]
fn an_answer_that_is_cut_short_is_no_damage() {
    let (site, fetches) = (Site::garage(), AtomicU32::new(0));
    site.write(pack(1), 100_000);
    let store = behind(&site, move |request, service| {
        let is_cut = request.starts_with("GET") && fetches.fetch_add(1, SeqCst) < 9;
        if is_cut { cut_short(&service(), 5000) } else { service() }
    });
    assert_eq!(read(&Packs::new(store, DEFAULT_CACHE_BYTES), pack(1), 0, 100_000), Ok(()));
}

/// As when a service has started again on an empty mount point, and made its bucket anew.
#[test]
fn an_upload_to_a_bucket_that_has_taken_the_place_of_the_store_does_not_count() {
    let (site, lies_left) = (Site::garage(), Arc::new(AtomicU32::new(0)));
    let left = lies_left.clone();
    let store = behind(&site, move |request, service| match left.load(SeqCst) {
        0 => service(),
        _ if request.starts_with("PUT") => reply("200 OK", ""),
        lies => {
            left.store(lies - 1, SeqCst);
            reply("404 Not Found", "")
        }
    });
    let writer = Packs::new(store, DEFAULT_CACHE_BYTES);
    wait(start_upload(&writer, pack(1), 10));
    lies_left.store(3, SeqCst);
    wait(start_upload(&writer, pack(2), 10));
    assert_eq!(read(&site.client(), pack(2), 0, 10), Ok(()));
}

/// A thawed server waits only so long for them.
#[test]
fn the_marks_of_all_servers_are_read_side_by_side() {
    static UNDER_WAY: AtomicU32 = AtomicU32::new(0);
    static MOST: AtomicU32 = AtomicU32::new(0);
    let site = Site::garage();
    let store = behind(&site, |request, service| {
        if request.starts_with("GET") && request.contains("/marks/") {
            MOST.fetch_max(UNDER_WAY.fetch_add(1, SeqCst) + 1, SeqCst);
            std::thread::sleep(std::time::Duration::from_secs(1));
            UNDER_WAY.fetch_sub(1, SeqCst);
        }
        service()
    });
    (0..6).for_each(|server| {
        _ = MarksWriter::new(store.clone(), ServerId(server)).write("far".into()).unwrap()
    });
    assert_eq!(store.marks(ServerId(0)).unwrap().len(), 6);
    assert!(MOST.load(SeqCst) > 1);
}

#[test]
fn marks_and_tickets_use_no_key_twice_and_stay_few_though_no_write_is_confirmed() {
    let (site, server, keys) = (Site::garage(), ServerId(1), Arc::new(parking_lot::Mutex::new(Vec::new())));
    let noted = keys.clone();
    let store = behind(&site, move |request, service| {
        let answer = service();
        if !request.starts_with("PUT") {
            return answer;
        }
        noted.lock().push(request.to_owned());
        if noted.lock().len() <= 3 { answer } else { reply("403 Forbidden", ERROR) }
    });
    let mut writer = MarksWriter::new(store.clone(), server);
    for turn in 0..12 {
        assert_eq!(writer.write(vec![turn].into()).is_ok(), turn < 3);
        writer.on_read(&store.marks(server).unwrap());
    }
    let kept = store.marks(server).unwrap().into_iter().map(|(_, bytes)| bytes.unwrap()[0]);
    assert_eq!(Vec::from_iter(kept), [1, 2, 11]);
    (0..3).for_each(|_| drop(store.add_ticket(0).unwrap_err()));
    let keys = keys.lock();
    assert_eq!(
        (keys.len(), std::collections::BTreeSet::from_iter(keys.iter()).len()),
        (16, 16),
        "one is the sign"
    );
}

#[test]
fn marks_that_are_replaced_between_the_listing_and_the_fetch_are_listed_again() {
    let (site, server, listings) = (Site::garage(), ServerId(1), AtomicU32::new(0));
    let writer = parking_lot::Mutex::new(MarksWriter::new(site.store(), server));
    writer.lock().write(vec![0].into()).unwrap();
    let store = behind(&site, move |request, service| {
        let answer = service();
        if request.contains("list-type") && listings.fetch_add(1, SeqCst) == 0 {
            (1..3).for_each(|turn| _ = writer.lock().write(vec![turn].into()).unwrap());
        }
        answer
    });
    assert_eq!(store.marks(server).unwrap().pop().unwrap().1.unwrap(), [2][..]);
}

/// The service scans its keys in order, and the writer's new ones keep landing behind the scan.
#[test]
fn slow_listings_that_miss_all_of_a_servers_marks_are_not_believed() {
    disbelieve_slow_listings(3, MarksWriter::write, |key| !key.contains("/marks/0-"));
}

#[test]
fn slow_listings_that_show_only_a_servers_lasting_marks_are_not_believed() {
    let is_routine = |key: &str| key.contains("/marks/0") && !key.contains("/marks/0-");
    disbelieve_slow_listings(4, MarksWriter::write_routine, is_routine);
}

/// So many `writes` make the server delete one of its objects, and so leave its sign.
fn disbelieve_slow_listings(
    writes: u8,
    write: fn(&mut MarksWriter, Bytes) -> Result<Stamp, StoreError>,
    misses_key: fn(&str) -> bool,
) {
    let (site, server) = (Site::garage(), ServerId(1));
    let mut writer = MarksWriter::new(site.store(), server);
    (0..writes).for_each(|turn| _ = write(&mut writer, vec![turn].into()).unwrap());
    let newest = |misses| {
        let listings = AtomicU32::new(0);
        let store = behind(&site, move |request, service| {
            let answer = service();
            if !request.contains("list-type") || listings.fetch_add(1, SeqCst) >= misses {
                return answer;
            }
            thread::sleep(std::time::Duration::from_millis(1100));
            let answer = String::from_utf8(answer).unwrap();
            let is_missed = |part: &&str| part.contains("<Key>") && misses_key(part);
            let parts = answer.split_once("\r\n\r\n").unwrap().1.split("<Contents>");
            let mut parts = parts.flat_map(|part| part.split_inclusive("</Contents>"));
            let head = parts.next().unwrap();
            let opened =
                |part: &str| format!("{}{part}", if part.contains("<Key>") { "<Contents>" } else { "" });
            reply(
                "200 OK",
                &format!("{head}{}", String::from_iter(parts.filter(|it| !is_missed(it)).map(opened))),
            )
        });
        store.marks(server).map(|mut objects| objects.pop().map(|(_, bytes)| bytes.unwrap()[0]))
    };
    assert_eq!(newest(2), Ok(Some(writes - 1)));
    assert!(newest(u32::MAX).is_err());
}

#[test]
fn an_upload_that_was_sent_again_counts_only_once_readers_can_find_it() {
    let (site, listings) = (Site::garage(), AtomicU32::new(0));
    let store = behind(&site, move |request, service| match request {
        _ if request.starts_with("PUT") && !request.contains(".tries") => reply("503 Slow Down", ERROR),
        _ if request.contains("list-type") && listings.fetch_add(1, SeqCst) < 12 => {
            reply("200 OK", "<ListBucketResult></ListBucketResult>")
        }
        _ => service(),
    });
    wait(start_upload(&Packs::new(store.clone(), DEFAULT_CACHE_BYTES), pack(1), 10));
    assert_eq!(read(&Packs::new(store, DEFAULT_CACHE_BYTES), pack(1), 0, 10), Ok(()));
}

/// Each may make its first try, and the mount may poll every second. They make a thousand requests in three seconds.
#[test]
#[should_panic(expected = "known issue: each upload polls by itself")]
fn uploads_that_are_told_to_slow_down_make_few_requests_until_the_store_is_back() {
    static REFUSED: AtomicU32 = AtomicU32::new(0);
    static IS_BACK: AtomicBool = AtomicBool::new(false);
    let site = Site::garage();
    let store = behind(&site, |_, service| match IS_BACK.load(SeqCst) {
        true => service(),
        false => {
            REFUSED.fetch_add(1, SeqCst);
            reply("503 Slow Down", ERROR)
        }
    });
    let (writer, began) = (Packs::new(store, DEFAULT_CACHE_BYTES), Instant::now());
    let uploads = Vec::from_iter((1..=48).map(|number| start_upload(&writer, pack(number), 10)));
    let are_many = || REFUSED.load(SeqCst) > 1000;
    eventually(|| are_many() || began.elapsed().as_secs() >= 150);
    IS_BACK.store(true, SeqCst);
    uploads.into_iter().for_each(wait);
    assert!(!are_many(), "known issue: each upload polls by itself");
}
