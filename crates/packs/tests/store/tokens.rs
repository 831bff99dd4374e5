//! A mount's uploads count only where a server has found its token.

use std::fs::{self, File};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, channel};
use std::time::SystemTime;

use deputy_net::StoreNews;
use deputy_packs::Packs;
use deputy_proto::TokenVerdict;
use deputy_store::{Lookers, TokenFinder};

use crate::gateway::{behind, reply};
use crate::site::{Site, eventually, pack, start_upload, wait};

fn questions_of(writer: &Packs) -> Receiver<(u64, Lookers)> {
    let (ask, asked) = channel();
    writer.show_tokens_through(move |token, lookers| _ = ask.send((token, lookers)));
    asked
}

/// `None` if it can't tell.
fn look_for(finder: &TokenFinder, token: u64) -> Option<TokenVerdict> {
    let (done, verdict) = channel();
    finder.look_for(token, move |verdict| done.send(verdict).unwrap());
    verdict.recv().ok()
}

#[test]
fn an_upload_to_a_bucket_waits_for_no_server() {
    let site = Site::garage();
    let writer = site.client();
    let asked = questions_of(&writer);
    writer.show_a_token();
    wait(asked);
    wait(start_upload(&writer, pack(1), 10));
}

#[test]
fn an_upload_to_a_directory_waits_until_some_server_has_found_a_token_and_later_ones_need_none() {
    let site = Site::directory();
    let (writer, finder) = (site.client(), TokenFinder::new(site.store()));
    let (asked, upload) = (questions_of(&writer), start_upload(&writer, pack(1), 10));
    let (token, first) = asked.recv().unwrap();
    assert_eq!((first, asked.recv().unwrap()), (Lookers::One, (token, Lookers::All)));
    assert_eq!(writer.counters().uploads, 0);
    assert_eq!(look_for(&finder, !token), Some(TokenVerdict::Missed));
    writer.on_looked_for(token, look_for(&finder, token).unwrap());
    wait(upload);
    wait(start_upload(&writer, pack(2), 10));
    eventually(|| look_for(&finder, token) == Some(TokenVerdict::Missed));
}

#[test]
fn a_server_without_the_store_says_nothing_of_a_token() {
    let mut site = Site::directory();
    site.take_away();
    assert_eq!(look_for(&TokenFinder::new(site.store()), 1), None);
}

#[test]
fn a_token_that_a_mount_has_left_in_a_directory_is_deleted_by_a_later_mount() {
    let site = Site::directory();
    let [old, recent] =
        ["token-1", "token-2"].map(|name| site.root().join(site.cluster.id.to_string()).join(name));
    File::create(&old).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    fs::write(&recent, "").unwrap();
    let writer = site.client();
    let asked = questions_of(&writer);
    writer.show_a_token();
    wait(asked);
    assert_eq!([old.exists(), recent.exists()], [false, true]);
}

/// How many proofs a new mount writes for its first upload, after `warn`.
fn proofs_of_a_first_upload(site: &Site, warn: impl FnOnce(&Packs)) -> u32 {
    let proofs = Arc::new(AtomicU32::new(0));
    let count = proofs.clone();
    let mounts = behind(site, move |request, service| {
        count.fetch_add((request.starts_with("PUT") && request.contains(".proof")).into(), SeqCst);
        service()
    });
    let writer = Packs::new(mounts, 0);
    warn(&writer);
    wait(start_upload(&writer, pack(1), 10));
    proofs.load(SeqCst)
}

#[test]
fn a_new_mount_proves_the_bucket_of_its_uploads_once_it_hears_that_a_server_has_met_another() {
    let (site, looks) = (Site::garage(), AtomicU32::new(0));
    let servers = behind(&site, move |_, service| match looks.fetch_add(1, SeqCst) {
        0 => reply("404 Not Found", ""),
        _ => service(),
    });
    assert!(servers.probe().is_err());
    let proofs = proofs_of_a_first_upload(&site, |writer| {
        let asked = questions_of(writer);
        writer.show_a_token();
        let (token, _) = wait(asked);
        writer.on_looked_for(token, look_for(&TokenFinder::new(servers), token).unwrap());
    });
    assert_ne!(proofs, 0);
}

#[test]
fn a_mount_that_is_warned_as_it_connects_proves_its_bucket_before_any_token_is_found() {
    assert_ne!(proofs_of_a_first_upload(&Site::garage(), |writer| writer.hear(StoreNews::Doubted)), 0);
}
