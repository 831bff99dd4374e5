//! Moments at which a fault does the most harm. Most of a run is quiet, so faults wait for one.

use deputy_proto::{Record, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cue {
    /// A client has made a change, and not yet sent it.
    Change,
    Upload,
    Prepare,
    Decide,
    Query,
    /// A client has been sent a recall.
    Recall,
    Greeting,
}

impl Cue {
    #[rustfmt::skip]
    pub(crate) const ALL: [Cue; 10] = [
        Cue::Change, Cue::Change, Cue::Upload, Cue::Prepare, Cue::Prepare, Cue::Decide, Cue::Decide,
        Cue::Query, Cue::Recall, Cue::Greeting,
    ];

    pub(crate) fn of(request: &Request) -> Option<Cue> {
        let of_record = |record| match record {
            Record::Prepare { .. } => Some(Cue::Prepare),
            Record::Commit { .. } => Some(Cue::Decide),
            _ => None,
        };
        match request {
            Request::Hello { .. } => Some(Cue::Greeting),
            Request::Query { .. } | Request::NextPart { .. } => Some(Cue::Query),
            Request::Batch(batch) | Request::BatchToVet(batch) => {
                batch.decode().ok()?.into_iter().find_map(of_record)
            }
            Request::Renew { .. }
            | Request::RoutineRenew { .. }
            | Request::Attend(_)
            | Request::Handback(_)
            | Request::Goodbye { .. }
            | Request::Stranded
            | Request::Ping
            | Request::PingHome { .. }
            | Request::Leave
            | Request::Bookmark(_)
            | Request::StoreTrouble(_)
            | Request::Relay(_)
            | Request::LookFor { .. }
            | Request::Reached { .. }
            | Request::Find { .. }
            | Request::Offer { .. }
            | Request::StillUploading { .. }
            | Request::Damaged { .. }
            | Request::LockStands { .. }
            | Request::Withdraw { .. }
            | Request::SentBefore(_)
            | Request::Resized { .. }
            | Request::Restate(_) => None,
        }
    }
}
