//! Building the answer to a waiter: a right and its state, what is fetched ahead with it, or a glimpse.

use deputy_proto::probe;
use deputy_proto::{Answer, Entries, Glimpse, Grant, Ino, Intent, Mode, NameRange, Span, Target};

use crate::arbiter::Waiter;
use crate::output::Notices;
use crate::rights::{Claim, MAX_PARTS};
use crate::state::State;

/// Entries of directories fetched ahead, beyond those that the client's reach pays for.
const SPARE_ENTRIES: usize = 4096;

impl State {
    /// `claim` must have no rivals.
    pub(crate) fn grant(
        &mut self,
        ino: Ino,
        waiter: &Waiter,
        claim: &Claim,
        crowded: bool,
        out: &Notices,
    ) -> Answer {
        let session = waiter.session;
        if claim.name.is_some() && self.sessions.get(session).is_some_and(|holder| holder.parts >= MAX_PARTS)
        {
            return Answer::Exhausted;
        }
        let inode = self.tree.get(ino).expect("the arbiter saw it");
        let span = match (&claim.name, wanted_range(&waiter.intent)) {
            (Some(name), Some(wanted)) if claim.mode == Mode::Write => {
                let range = self.widen(session, ino, inode, name, wanted);
                // In a crowd, a range as wide as the directory would be recalled at once.
                Span::Names(if crowded && range.start.is_empty() { NameRange::only(name) } else { range })
            }
            _ => claim.span(),
        };
        let mut grants = Vec::new();
        let mut give = |state: &mut State, ino, mode, span: Span| {
            state.give(session, ino, mode, &span);
            if out.are_wanted() {
                let inode = state.tree.get(ino).expect("just given");
                let (attr, open_elsewhere) = (inode.attr, state.orphans.pins.elsewhere(ino, session));
                grants.push(Grant { ino, mode, attr, body: inode.body(&span), span, open_elsewhere });
            }
        };
        give(self, ino, claim.mode, span);

        let writes = matches!(waiter.intent, Intent::Change { .. } | Intent::Whole(Mode::Write));
        let mode = if writes { Mode::Write } else { Mode::Read };
        for next in self.likely_next(ino, waiter) {
            if self.is_free_for(waiter, next, mode) {
                give(self, next, mode, Span::Whole);
            }
        }
        Answer::Granted(grants)
    }

    /// Whether the waiter lacks this right, and can have it without anybody noticing.
    fn is_free_for(&self, waiter: &Waiter, ino: Ino, mode: Mode) -> bool {
        let (session, Some(inode)) = (waiter.session, self.tree.get(ino)) else { return false };
        let is_held =
            inode.custody.writer == session || (mode == Mode::Read && self.reads_whole(session, ino));
        !is_held
            && !self.arbiter.is_contested(ino)
            && !self.txns.is_in_doubt(ino)
            && self.suits_whole(session, ino, inode, mode)
            && self.rivals(session, ino, inode, &Claim::whole(mode)).is_empty()
    }

    pub(crate) fn named_child(&self, dir: Ino, intent: &Intent) -> Option<Target> {
        let (Intent::Lookup { name, .. } | Intent::Change { name, .. }) = intent else { return None };
        self.tree.get(dir)?.dir()?.entries.get(name)
    }

    /// The inodes of this shard that the waiter will probably want after `ino`, in the order in which
    /// `find`, `tar` and `rm` visit them.
    pub(crate) fn likely_next(&self, ino: Ino, waiter: &Waiter) -> Vec<Ino> {
        let mut spare_entries = waiter.reach as usize + SPARE_ENTRIES;
        let mut affordable = |ino| {
            let inode = self.tree.get(ino)?;
            spare_entries = spare_entries.checked_sub(inode.dir().map_or(0, |dir| dir.entries.len()))?;
            Some(ino)
        };
        let child = self.named_child(ino, &waiter.intent).map(|child| child.ino);
        let mut next = Vec::from_iter(child.and_then(&mut affordable));
        let mut stack = Vec::from_iter(waiter.also.iter().rev().copied().chain([ino]));
        for _ in 0..waiter.reach {
            let Some(visited) = stack.pop() else { break };
            if visited != ino && Some(visited) != child {
                let Some(visited) = affordable(visited) else { continue };
                next.push(visited);
            }
            if let Some(dir) = self.tree.get(visited).and_then(|inode| inode.dir()) {
                let first = stack.len();
                stack.extend(dir.entries.iter().take(waiter.reach as usize).map(|(_, target)| target.ino));
                stack[first..].reverse();
            }
        }
        next
    }

    /// Every writer that the waiter could otherwise miss must have marked its stream.
    pub(crate) fn glimpse(&mut self, ino: Ino, waiter: &Waiter) -> Answer {
        probe::reached("answered with a glimpse");
        let inode = self.tree.get(ino).expect("the arbiter saw it");
        let named = self.named_child(ino, &waiter.intent);
        let entries = match (&waiter.intent, inode.dir()) {
            (Intent::List, Some(dir)) => dir.entries.clone(),
            (Intent::Lookup { name, .. }, _) => named.map(|target| (&**name, target)).into_iter().collect(),
            _ => Entries::default(),
        };
        let child = named.and_then(|target| {
            let child = self.tree.get(target.ino)?;
            let is_current = self.writer(child).is_none_or(|writer| waiter.has_mark_of(writer));
            (is_current && !self.txns.involves(target.ino) && !self.has_name_writers(target.ino))
                .then_some(child.attr)
        });
        let parent = inode.dir().map_or(ino, |dir| dir.parent);
        let glimpse = Glimpse {
            attr: inode.attr,
            is_changing: self.has_name_writers(ino) || self.txns.is_in_doubt(ino),
            parent,
            entries,
            child,
        };
        for shown in [ino].into_iter().chain(named.map(|target| target.ino)) {
            if let Some(custody) = self.tree.custody_mut(shown) {
                custody.shown = true;
            }
        }
        Answer::Glimpse(glimpse)
    }
}

fn wanted_range(intent: &Intent) -> Option<&NameRange> {
    match intent {
        Intent::Change { range, .. } => Some(range),
        Intent::Lookup { creating, .. } => creating.as_ref(),
        _ => None,
    }
}
