//! What goes into an answer: the state that comes with a right or a glimpse.

use deputy_namespace::Inode;
use deputy_proto::probe;
use deputy_proto::{
    Answer, EarlyGrantId, Entries, Glimpse, Grant, Ino, Intent, Location, Name, PackRange, Residence,
    SessionId, Span, Target,
};
use rustc_hash::FxHashSet;

use super::policy::Chooser;
use super::queues::Waiter;
use crate::right::Right;
use crate::state::State;

/// The entry that gave `rights` must be the last one applied.
pub(super) fn granted(state: &State, session: SessionId, rights: Vec<Right>) -> Answer {
    Answer::Granted(rights.into_iter().map(|right| grant(state, session, right)).collect())
}

pub(super) fn early(state: &State, session: SessionId, id: EarlyGrantId, right: Right) -> Answer {
    probe::reached("granted a name early");
    let logged = state.sessions().get(session).expect("waiters leave with their session").last_early_grant();
    Answer::Early { id, logged, grant: Box::new(grant(state, session, right)) }
}

fn grant(state: &State, session: SessionId, Right { ino, mode, span }: Right) -> Grant {
    let inode = state.tree().get(ino).expect("it has just been granted");
    let open_elsewhere = state.pins().elsewhere(ino, session);
    let (xattrs, is_remote) = (state.tree().xattrs(ino), inode.access.is_remote);
    let (body, is_watched) = (inode.body(&span), state.pins().other_watchers(ino, session).next().is_some());
    let is_in_use =
        state.pins().on(ino).any(|(holder, _)| holder != session) || state.locks().has_any_on(ino);
    let volume = state.tree().volume(ino);
    Grant {
        ino,
        mode,
        attr: inode.attr,
        birth: state.tree().birth(ino, &inode),
        xattrs,
        body,
        span,
        open_elsewhere,
        is_watched,
        is_remote,
        is_in_use,
        volume,
        charge: state.tree().charge_of(ino),
    }
}

pub(super) fn resident(state: &State, ranges: Vec<PackRange>) -> Answer {
    Answer::Resident(match ranges[..] {
        [range] if state.residents().has(range.pack) => vec![state.residents().read_around(range)],
        _ => ranges.into_iter().map(|range| (range, state.read_resident(range))).collect(),
    })
}

/// It reads the entries only if there are `children` to find.
pub(super) fn location(state: &State, ino: Ino, children: Vec<Ino>) -> Answer {
    let (tree, children) = (state.tree(), FxHashSet::from_iter(children));
    let Some(inode) = tree.get(ino) else {
        return match tree.forward(ino) {
            Some(home) => Answer::Moved(home),
            None if state.txns().may_bring(ino) => Answer::AskAgain,
            None => Answer::Located(None),
        };
    };
    let entries = inode.dir().into_iter().flat_map(|dir| dir.entries.iter());
    let wanted = entries.filter(|(_, target)| children.contains(&target.ino)).take(children.len());
    let names = wanted.filter_map(|(name, target)| Some((target.ino, Name::new(name)?))).collect();
    let parent = inode.dir().map(|dir| dir.parent);
    Answer::Located(Some(Location { parent, charge: tree.charge_below(ino), names }))
}

/// About what an inode's attributes take on the wire.
const ATTR_BYTES: usize = 64;

/// About what a grant of `rights` will take. Of the first, no more than one part counts.
pub(super) fn bytes_of_rights(state: &State, rights: &[Right], part_bytes: usize) -> usize {
    let body = |right: &Right| state.tree().get(right.ino).map_or(0, |it| it.body_bytes());
    let ahead = rights.iter().skip(1).filter(|it| it.span == Span::Whole).map(body);
    ahead.chain(rights.first().map(|it| body(it).min(part_bytes))).sum::<usize>() + rights.len() * ATTR_BYTES
}

/// About what it takes on the wire.
pub(super) fn bytes_of(answer: &Answer) -> usize {
    let of_grant = |grant: &Grant| ATTR_BYTES + grant.xattrs.bytes() + grant.body.wire_bytes();
    let of_read = |(_, it): &(_, Residence)| if let Residence::Here(bytes) = it { bytes.len() } else { 0 };
    match answer {
        Answer::Granted(grants) => grants.iter().map(of_grant).sum(),
        Answer::Glimpse(glimpse) => glimpse.entries.wire_bytes(),
        Answer::Resident(reads) => reads.iter().map(of_read).sum(),
        _ => 0,
    }
}

pub(super) fn name_in(intent: &Intent) -> Option<&Name> {
    if let Intent::Lookup { name, .. } | Intent::Change { name, .. } = intent { Some(name) } else { None }
}

/// What the name that `intent` is about points to.
pub(super) fn named_child(state: &State, dir: Ino, intent: &Intent) -> Option<Target> {
    state.tree().get(dir)?.dir()?.entries.get(name_in(intent)?)
}

/// Whether the log already says that others know of all that a glimpse would show. If not, such an inode could be
/// deleted at once when its maker removes it, between the reader's lookup and its `open`.
pub(super) fn is_revealed(state: &State, ino: Ino, intent: &Intent) -> bool {
    let shown = named_child(state, ino, intent).map(|child| child.ino).into_iter().chain([ino]);
    shown.filter_map(|ino| state.tree().get(ino)).all(|inode| inode.access.is_known)
}

/// Every writer that the waiter could otherwise miss must have flushed.
pub(super) fn glimpse(
    state: &State,
    chooser: &Chooser,
    (ino, inode): (Ino, &Inode),
    waiter: &Waiter,
) -> Answer {
    probe::reached("answered with a glimpse");
    let (holders, named) = (state.holders(), named_child(state, ino, &waiter.intent));
    let entries = match (&waiter.intent, inode.dir()) {
        (Intent::List, Some(dir)) => dir.entries.clone(),
        (Intent::Lookup { name, .. }, _) => named.map(|target| (&**name, target)).into_iter().collect(),
        _ => Entries::default(),
    };
    let is_current = |&child: &Ino| {
        holders.writer(child).is_none_or(|writer| waiter.has_flushed(writer))
            && !state.txns().involves(child)
            && !holders.may_have_name_writers(child)
            && state.tree().xattrs(child).is_empty()
    };
    let child = named.map(|target| target.ino).filter(is_current).and_then(|child| state.tree().get(child));
    // A directory's writer asks only once it has narrowed that right, behind changes that have yet to come.
    let is_own = inode.dir().is_some() && holders.writer(ino) == Some(waiter.session);
    Answer::Glimpse(Box::new(Glimpse {
        attr: inode.attr,
        holes: inode.holes(),
        birth: state.tree().birth(ino, inode),
        xattrs: state.tree().xattrs(ino),
        is_changing: is_own || chooser.is_changing(state, ino) || state.txns().is_in_doubt(ino),
        parent: inode.dir().map_or(ino, |dir| dir.parent),
        entries,
        child: child.filter(|child| child.holes() == 0).map(|child| child.attr),
    }))
}
