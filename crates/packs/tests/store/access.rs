//! Keys, rights and clocks: what an S3 service needs before it serves a node.

use std::fs;
use std::time::{Duration, SystemTime};

use deputy_packs::Packs;
use deputy_proto::ServerId;
use deputy_store::MarksWriter;

use crate::gateway::{behind, behind_one_that_reads_headers, reply};
use crate::site::{Site, eventually, pack, start_upload};

#[test]
fn new_keys_are_used_without_a_restart() {
    let site = Site::garage();
    let file = site.cluster.store_keys_file();
    let valid = fs::read_to_string(&file).unwrap();
    fs::write(&file, valid.replace(deputy_garage::SECRET_ACCESS_KEY, "revoked")).unwrap();
    let store = site.store();
    assert!(store.probe().is_err());
    fs::write(&file, valid).unwrap();
    eventually(|| store.probe().is_ok());
}

/// The gateway checks the time, and Garage the signature.
#[test]
fn requests_are_signed_by_the_stores_clock() {
    let (site, server) = (Site::garage(), ServerId(1));
    let store = behind_one_that_reads_headers(&site, |head, service| {
        let (now, slack) = (SystemTime::now() - Duration::from_secs(7200), Duration::from_secs(900));
        let [from, to] = [now - slack, now + slack]
            .map(|time| humantime::format_rfc3339_seconds(time).to_string().replace(['-', ':'], ""));
        let signed_at = head.lines().find_map(|line| line.strip_prefix("x-amz-date: ")).unwrap();
        match (&*from..=&*to).contains(&signed_at) {
            true => service(),
            false => reply(&format!("403 Forbidden\r\ndate: {}", httpdate::fmt_http_date(now)), ""),
        }
    });
    MarksWriter::new(store.clone(), server).write("far".into()).unwrap();
    let (name, bytes) = store.marks(server).unwrap().pop().unwrap();
    assert_eq!(bytes, Ok("far".into()));
    store.delete_marks([name]).unwrap();
    assert_eq!(store.marks(server), Ok(Vec::new()));
}

#[test]
fn a_missing_right_is_named_but_a_store_that_is_full_or_away_is_no_reason_to_stop() {
    let site = Site::garage();
    let refusing = |what: &'static str, status: &'static str, body: &'static str| {
        behind(
            &site,
            move |request, service| if request.contains(what) { reply(status, body) } else { service() },
        )
    };
    for (what, right) in [("HEAD", "s3:GetObject"), ("list-type", "s3:ListBucket")] {
        let store = refusing(what, "403 Forbidden", "");
        // A starved store counts as away.
        eventually(|| store.check_rights().is_err_and(|error| error.to_string().contains(right)));
    }
    // SeaweedFS says no more than this of a full bucket.
    let full = refusing("PUT", "403 Forbidden", "<Code>AccessDenied</Code>");
    assert_eq!(full.check_rights(), Ok(()));
    let writer = Packs::new(full, 0);
    let _waiting = start_upload(&writer, pack(1), 10);
    eventually(|| writer.trouble().is_some_and(|why| why.contains("s3:PutObject")));
    assert_eq!(refusing("PUT", "403 Forbidden", "<Code>QuotaExceeded</Code>").check_rights(), Ok(()));
    assert_eq!(refusing("", "503 Unavailable", "").check_rights(), Ok(()));
    assert_eq!(refusing("POST", "403 Forbidden", "").check_rights(), Ok(()));
    assert_eq!(site.store().has_packs(), Ok(false));
}
