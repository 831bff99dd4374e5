//! A survey waits here until the leader's verdicts on all that it shows are in the log.
//!
//! Until then the other replicas may yet judge a batch differently, and need the bytes that the collector would delete.

use crate::state::Survey;

pub(crate) struct Surveys {
    /// How many entries there were after the last that had a command.
    acted: u64,
    /// On how many entries the log has a leader's verdicts.
    checked: u64,
    /// With how many entries must have been checked for it to leave.
    held: Option<(u64, Survey)>,
}

impl Surveys {
    /// For a state after so many `entries`.
    pub(crate) fn new(entries: u64) -> Surveys {
        Surveys { acted: entries, checked: 0, held: None }
    }

    /// The last of so many `entries` has been applied, with the verdicts on the first `checked`.
    pub(crate) fn after_entry(&mut self, entries: u64, checked: u64, has_commands: bool) {
        self.checked = checked;
        if has_commands {
            self.acted = entries;
        }
    }

    pub(crate) fn is_holding(&self) -> bool {
        self.held.is_some()
    }

    /// Returns whether it has to wait for another entry.
    pub(crate) fn hold(&mut self, survey: Survey) -> bool {
        self.held = Some((self.acted, survey));
        self.acted > self.checked
    }

    pub(crate) fn poll(&mut self) -> Option<Survey> {
        self.held.take_if(|(awaited, _)| *awaited <= self.checked).map(|(_, survey)| survey)
    }

    pub(crate) fn on_resigned(&mut self) {
        self.held = None;
    }
}
