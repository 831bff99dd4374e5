use super::*;
use crate::api::Event;
use crate::fixtures::*;

fn pack(batch: Seq) -> PackId {
    PackId { shard: SHARD, session: deputy_proto::SessionId(1), batch }
}

fn index() -> IndexView {
    IndexView::new(&config())
}

fn seal_one(stream: &mut Stream, contents: &'static [u8]) {
    stream.push(update(FILE));
    stream.note_work(1, true);
    stream.open_batch().pack_mut().append(Bytes::from_static(contents));
    stream.seal(&mut Runtime::default(), pack(stream.open_seq()));
}

fn hand_back_release(stream: &mut Stream) {
    stream.hand_back(Record::Release { ino: DIR, span: Span::Names(prefix("a")) });
    stream.seal_handback();
}

fn send(stream: &mut Stream) -> Vec<String> {
    let describe = |request| match request {
        Request::Batch(batch) => format!("batch {}", batch.seq),
        Request::Handback(handback) => format!("handback {}", handback.batch.seq),
        other => panic!("{other:?}"),
    };
    std::iter::from_fn(|| stream.next_to_send()).map(describe).collect()
}

#[test]
fn an_upload_holds_up_later_batches_and_no_handback() {
    let stream = &mut Stream::new(&config());
    for contents in [&b""[..], b"data", b""] {
        seal_one(stream, contents);
    }
    hand_back_release(stream);
    assert_eq!(send(stream), ["batch 1", "handback 1"]);
    assert!(stream.is_ready(Seq(1)) && !stream.is_ready(Seq(3)));
    assert_eq!((stream.dirty_bytes(), stream.unready_records().count()), (4, 2));

    stream.on_uploaded(&mut Runtime::default(), pack(Seq(2)));
    assert_eq!(send(stream), ["batch 2", "batch 3"]);
    assert_eq!(stream.dirty_bytes(), 0);
}

#[test]
fn a_replay_repeats_what_is_unsaved_in_its_first_order() {
    let stream = &mut Stream::new(&config());
    seal_one(stream, b"");
    seal_one(stream, b"");
    hand_back_release(stream);
    seal_one(stream, b"");
    let first = send(stream);
    assert_eq!(stream.confirm(Seq(1)), 1);
    assert!(stream.rewind());
    assert_eq!(send(stream), first[1..]);
}

#[test]
fn a_release_counts_until_its_own_lane_is_confirmed() {
    let stream = &mut Stream::new(&config());
    seal_one(stream, b"");
    hand_back_release(stream);
    stream.confirm(Seq(1));
    assert!(stream.is_releasing(DIR, &Span::Names(only("ab"))) && stream.is_releasing(DIR, &Span::Whole));
    assert!(!stream.is_releasing(DIR, &Span::Names(only("b"))));
    stream.confirm_handbacks(Seq(1));
    assert!(!stream.is_releasing(DIR, &Span::Whole));
}

#[test]
fn credit_and_window_come_back_as_batches_are_saved() {
    let stream = &mut Stream::new(&Config { min_backlog_records: 1, ..config() });
    assert_eq!(stream.window(), Window::Unknown);
    stream.set_limits(2, 100);
    seal_one(stream, b"");
    seal_one(stream, b"");
    assert_eq!((stream.has_credit(), stream.window()), (false, Window::Used));
    stream.confirm(Seq(1));
    assert_eq!((stream.has_credit(), stream.window()), (true, Window::Open));
}

#[test]
fn releases_alone_are_no_loss() {
    let stream = &mut Stream::new(&config());
    stream.push(Record::Release { ino: FILE, span: Span::Whole });
    assert!(stream.take().into_unsaved().records.is_empty());
    seal_one(stream, b"");
    assert_eq!(stream.take().into_unsaved().records, [update(FILE)]);
}

#[test]
fn a_batch_that_bounces_is_uploaded_and_no_release_overtakes_it() {
    let (stream, rt) =
        (&mut Stream::new(&Config { min_shared_bytes: 1, ..config() }), &mut Runtime::default());
    let put = deputy_proto::Edit::Put { offset: 0, len: 4, pack_offset: 0 };
    stream.push(update_with(FILE, [put].into()));
    stream.open_batch().pack_mut().append("data".into());
    stream.seal(rt, pack(Seq(1)));
    let Some(Event::Hash(job)) = rt.poll_event() else { panic!() };
    stream.on_hashed(Seq(1), job.run().chunks);
    assert_eq!(stream.advance_searches(rt, &mut index()).0.len(), 1);
    stream.on_found(
        ms(0),
        Seq(1),
        vec![Whereabouts::Shared { pack: PackId::shared(1, 1), offset: 0 }],
        &mut index(),
    );
    stream.advance_searches(rt, &mut index());
    assert_eq!((outgoing(rt), send(stream), stream.dirty_bytes()), (vec![], vec!["batch 1".into()], 4));

    assert!(!stream.is_ready(Seq(1)));
    stream.trust_sent();
    assert!(stream.is_ready(Seq(1)));
    stream.hand_back(Record::Release { ino: FILE, span: Span::Whole });
    assert!(stream.on_bounced(rt, Seq(1)) && !stream.on_bounced(rt, Seq(1)));
    stream.seal_handback();
    assert_eq!((outgoing(rt), send(stream)), (vec!["upload 4".into()], vec![]));
    stream.on_uploaded(rt, pack(Seq(1)));
    let Some(Request::Batch(batch)) = stream.next_to_send() else { panic!() };
    assert_eq!((batch.decode().unwrap()[0].edits(), send(stream)), (&[put][..], vec!["handback 1".into()]));
}

#[test]
fn a_batch_that_bounces_again_is_sent_again_in_its_new_form() {
    let (stream, rt) = &mut with_found_bytes();
    let upload_and_send = |stream: &mut Stream, rt: &mut Runtime| {
        stream.on_uploaded(rt, pack(Seq(1)).remainder());
        stream.on_uploaded(rt, pack(Seq(1)));
        send(stream)
    };
    stream.advance_searches(rt, &mut index());
    assert_eq!(upload_and_send(stream, rt), ["batch 1"]);
    assert!(stream.on_bounced(rt, Seq(1)));
    assert_eq!(upload_and_send(stream, rt), ["batch 1"]);
    assert!(!stream.on_bounced(rt, Seq(1)));
    assert_eq!(send(stream), ["batch 1"]);
}

/// A batch with four bytes that the index has found in a shared pack, and two more. It has yet to act on that.
fn with_found_bytes() -> (Stream, Runtime) {
    let (mut stream, mut rt) = (Stream::new(&Config { min_shared_bytes: 1, ..config() }), Runtime::default());
    for (ino, len, pack_offset) in [(FILE, 4, 0), (DIR, 2, 4)] {
        stream.push(update_with(ino, [deputy_proto::Edit::Put { offset: 0, len, pack_offset }].into()));
    }
    stream.open_batch().pack_mut().append("data!!".into());
    stream.seal(&mut rt, pack(Seq(1)));
    let chunk = |offset, len| Chunk { hash: deputy_proto::ChunkHash([offset as u8; 32]), offset, len };
    while rt.poll_event().is_some() {}
    stream.on_hashed(Seq(1), vec![chunk(0, 4), chunk(4, 2)]);
    stream.advance_searches(&mut rt, &mut index());
    let shared = Whereabouts::Shared { pack: PackId::shared(1, 1), offset: 0 };
    stream.on_found(ms(0), Seq(1), vec![shared, Whereabouts::Unknown], &mut index());
    (stream, rt)
}

/// It has taken so many `steps` towards its shard when that begins an era. Returns what it then uploads, and whether
/// it still points into the shared pack.
fn in_a_new_era(steps: usize) -> (Vec<String>, bool) {
    let (stream, rt) = &mut with_found_bytes();
    if steps > 0 {
        stream.advance_searches(rt, &mut index());
        assert_eq!(outgoing(rt), ["upload 2"]);
    }
    if steps > 1 {
        stream.on_uploaded(rt, pack(Seq(1)).remainder());
        assert_eq!(send(stream), ["batch 1"]);
    }
    stream.on_new_era(rt);
    stream.rewind();
    stream.advance_searches(rt, &mut index());
    let uploads = outgoing(rt);
    assert!(send(stream).is_empty());
    for pack in [pack(Seq(1)).remainder(), pack(Seq(1))] {
        stream.on_uploaded(rt, pack);
    }
    let Some(Request::Batch(batch)) = stream.next_to_send() else { panic!() };
    let records = batch.decode().unwrap();
    (uploads, records.iter().flat_map(Record::packs_pointed_into).any(|pack| pack.is_shared()))
}

#[test]
fn no_shared_pack_from_before_an_era_is_trusted() {
    (0..3).for_each(|steps| assert_eq!(in_a_new_era(steps), (vec!["upload 6".into()], false)));
}

/// It could not change its form in a new era. So it looks for none, and its own pack is uploaded again.
#[test]
fn nor_is_one_trusted_for_a_prepared_batch() {
    let (stream, rt) =
        (&mut Stream::new(&Config { min_shared_bytes: 1, ..config() }), &mut Runtime::default());
    stream.push(update_with(FILE, [deputy_proto::Edit::Put { offset: 0, len: 4, pack_offset: 0 }].into()));
    let txn = deputy_proto::TxnId { coordinator: ShardId(1), session: pack(Seq(1)).session, batch: Seq(1) };
    stream.push(Record::Prepare { txn });
    stream.open_batch().pack_mut().append("data".into());
    stream.seal(rt, pack(Seq(1)));
    let forms = [(); 2].map(|()| {
        assert!(matches!(rt.poll_event(), Some(Event::Upload { pack: it, .. }) if it == pack(Seq(1))));
        assert!(send(stream).is_empty());
        stream.on_uploaded(rt, pack(Seq(1)));
        let Some(Request::Batch(batch)) = stream.next_to_send() else { panic!() };
        stream.on_new_era(rt);
        stream.rewind();
        batch.decode().unwrap()
    });
    assert_eq!(forms[0], forms[1]);
    assert!(!forms[0].iter().flat_map(Record::packs_pointed_into).any(|pack| pack.is_shared()));
}
