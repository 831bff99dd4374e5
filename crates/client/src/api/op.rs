//! The file system's operations, each paired with the type of its result.
//!
//! The core checks what the shape of the tree demands, and what its [`Caller`](crate::Caller) is permitted.

use bytes::Bytes;
use deputy_proto::{Account, Ino, Location, LockOwner, OpenMode, Place, Space, Xattrs};

use super::CallId;
use super::args::{self, Allocation, Handle, NewInode, Position, Victim, XattrChange};
use super::loss::{LossId, Losses};
use super::results::{
    Created, Departure, Done, Found, FromDone, Hindrance, Listing, LookupResult, Opened, Piece, SealedStat,
    Shared, Stat, Unnamed,
};

/// A call whose type says what it returns. The core queues every operation as a [`Call`] and ends it with a [`Done`].
pub trait Operation: Into<Call> + 'static {
    type Output: Into<Done> + Send + 'static;

    /// Takes the result out of what the core returned for this operation. Panics if it was for another.
    fn output(done: Done) -> Self::Output;
}

impl Operation for Call {
    type Output = Done;

    #[inline]
    fn output(done: Done) -> Done {
        done
    }
}

/// Defines each operation as a struct, and as the variant of [`Call`] with the same name and fields.
macro_rules! operations {
    ($(
        $(#[$doc:meta])*
        $name:ident $({ $($(#[$field_doc:meta])* $field:ident: $type:ty),* $(,)? })? -> $output:ty;
    )*) => {
        /// Any operation, for code that treats them all alike.
        #[derive(Clone, Debug)]
        pub enum Call {
            $($name $({ $($field: $type),* })?,)*
        }

        $(
            $(#[$doc])*
            #[derive(Clone, Debug)]
            pub struct $name {
                $($($(#[$field_doc])* pub $field: $type,)*)?
            }

            impl From<$name> for Call {
                #[inline]
                fn from($name { $($($field),*)? }: $name) -> Call {
                    Call::$name $({ $($field),* })?
                }
            }

            impl Operation for $name {
                type Output = $output;

                #[inline]
                fn output(done: Done) -> $output {
                    FromDone::from_done(done).expect(concat!("not a result of ", stringify!($name)))
                }
            }
        )*
    };
}

operations! {
    Lookup { place: Place } -> LookupResult;
    /// How far the call `rename` has got with the directory at `place`. Never waits.
    Departed { rename: CallId, place: Place } -> Departure;
    GetAttr { ino: Ino } -> Stat;
    /// Has `GetAttr` show a shared directory's true times, if its writers have stopped. It costs each of them a flush.
    LearnTimes { dir: Ino } -> ();
    SetAttr { ino: Ino, handle: Option<Handle>, set: args::SetAttr } -> Stat;
    GetXattrs { ino: Ino } -> Xattrs;
    /// `GetAttr` and `GetXattrs` from one look. Between two, another client could change the inode every time.
    GetAttrAndXattrs { ino: Ino } -> Box<(Stat, Xattrs)>;
    ChangeXattr { ino: Ino, change: XattrChange } -> ();
    ReadLink { ino: Ino } -> Bytes;
    List { dir: Ino } -> Listing;

    /// Creates an inode without opening it.
    Make { place: Place, perm: u16, inode: NewInode } -> Found;
    /// `open` with `O_CREAT`. At a [nameless](Place::nameless) place it is `O_TMPFILE`, and `exclusive` forbids a later `Link`.
    Create { place: Place, perm: u16, exclusive: bool, truncate: bool, mode: OpenMode } -> Created;
    /// A `Create` that fails with `Stale` keeps its name from other clients for a moment, so that the kernel can look again. This
    /// says that it has. Never waits.
    Unreserve { place: Place } -> ();
    Link { ino: Ino, place: Place } -> Found;
    Unlink { place: Place } -> Unnamed;
    Rmdir { place: Place, victim: Victim } -> Unnamed;
    Rename { from: Place, to: Place, victim: Victim } -> Unnamed;

    Open { ino: Ino, mode: OpenMode } -> Opened;
    /// Never waits.
    OpenDir { dir: Ino } -> Handle;
    /// Returns consecutive pieces, short only at the end of the file.
    Read {
        handle: Handle,
        offset: u64,
        len: u32,
        /// The bytes go into the page cache, where they may be mapped.
        fills_pages: bool,
    } -> Vec<Piece>;
    /// Writes all of `data`, which may be at most a few megabytes.
    Write { handle: Handle, position: Position, data: Bytes } -> ();
    /// `None` if the file ends first.
    Seek { handle: Handle, offset: u64, sought: args::Sought } -> Option<u64>;
    Allocate { handle: Handle, offset: u64, len: u64, how: Allocation } -> ();
    /// Copies up to `len` bytes of one file to another without moving them, or else changes nothing.
    Share { from: Handle, offset: u64, to: Handle, to_offset: u64, len: u64 } -> Shared;
    /// Makes a file that shares the bytes of `original`, and gives it `set`. It changes nothing, and returns `None`, unless the original
    /// still has `attr`, all its bytes can be shared, and neither has extended attributes. The caller must be permitted to read it.
    CloneFile { original: Ino, attr: Box<deputy_proto::Attr>, place: Place, set: Box<args::SetAttr> } -> Option<Ino>;
    /// Gives the result of `close`. It does not wait for changes to be saved, only for an expired lease to be renewed.
    Flush { handle: Handle } -> ();
    /// `fsync` on a file or a directory.
    Fsync { handle: Handle } -> ();
    /// `syncfs`.
    SyncAll -> ();
    /// Some bytes that were read into a mapping of this file can't be saved. That is a loss. Never waits.
    LoseRead { handle: Handle } -> ();
    /// Waits while a lock may have been lost without this client's knowing. Unlike a sync it saves nothing, and no loss fails it.
    ConfirmLocks -> ();
    /// Never waits.
    ShowLoss -> Losses;
    /// Lets changes and syncs succeed again. Never waits. Fails, and accepts nothing, if there is a loss later than `seen`.
    AcceptLoss { seen: LossId } -> ();

    /// With `wait`, goes on until the lock is taken or the call is interrupted.
    Lock { handle: Handle, lock: deputy_proto::Lock, wait: bool } -> ();
    /// Returns a lock that conflicts with `lock`, if there is one.
    TestLock { handle: Handle, lock: deputy_proto::Lock } -> Option<deputy_proto::Lock>;
    /// Costs nothing if `owner` holds no lock on the file.
    Unlock { handle: Handle, owner: LockOwner, first: u64, last: u64 } -> ();
    /// Tries to move a shared directory to the shard `home`, and waits until that is saved. All its writers need this client meanwhile.
    Relocate { dir: Ino, home: deputy_proto::ShardId } -> ();
    /// Sums over all shards.
    StatFs -> Space;

    /// Keeps all other clients from changing or locking anything in or below `dir`, and returns when that is saved. `token` must
    /// be random. A client has one claim at most, and makes no other call meanwhile. Whatever comes of it, `Unclaim` must follow.
    /// The caller must own `dir`, be able to list each directory below, and have set each expiry that this cancels.
    Claim { dir: Ino, token: u64, label: Bytes, expiry: Option<Box<deputy_proto::Expiry>> } -> Option<Hindrance>;
    /// Fails with `Lost` if another client has revoked this one's claim. So do its syncs, and its changes in that tree.
    CheckClaim -> ();
    /// Ends this client's claim, if it has one. It works after a loss too, and returns when that is saved.
    Unclaim -> ();
    /// The same for anybody's claim on `dir`. Another client's is revoked first, and stays for its [notice](deputy_proto::Claim::NOTICE)
    /// unless that client ends it sooner. The tree's expiry begins anew.
    EndClaim { dir: Ino } -> ();
    /// The same, unless another has taken its place. The expiry goes on.
    EndClaimOf { volume: deputy_proto::Volume } -> ();
    /// Ends this client's claim if that has been revoked. Its kernel must have nothing of the tree. Its changes go on failing.
    Surrender -> ();
    OwnClaim -> Option<deputy_proto::Volume>;
    /// For the client that serves a job outside its claim. Its changes and `fsync`s wait from `until` on, or fail with `Lost` if that is `None`.
    Fence { until: Option<deputy_proto::Instant> } -> ();
    /// The directory in `dir` that is `top`, or above that. Without a `top`, it is the top of this client's claim.
    WayToClaim { dir: Ino, top: Option<Ino> } -> Option<Ino>;
    ExpiryOf { dir: Ino } -> Option<Box<deputy_proto::Expiry>>;
    /// Has the cluster remove a tree that no job has. Its time begins once that is saved.
    /// A tree that is kept already under another name moves to the place of `expiry`, in the same step.
    SetExpiry { dir: Ino, expiry: Box<deputy_proto::Expiry> } -> ();
    /// For a tree whose job has gone. Counts its expiry's time by `clock`. If that is up, ends any claim, moves the tree aside, and
    /// returns where to. The caller removes it.
    Expire { dir: Ino, clock: [u8; 8], now: deputy_proto::Timestamp } -> Option<Place>;
    /// Removes `target` from the tree `top`, or that itself. The caller's route must lead from `top` to `place`, or end at `top`.
    /// Fails as `Stale` if the tree has been rescued, and as `NotPermitted` in a directory that its expiry may not empty.
    RemoveExpired { top: Ino, place: Place, target: deputy_proto::Target } -> Unnamed;

    /// Keeps all clients from changing anything in or below `dir`, and returns when that is saved. `token` must be random.
    /// Unless the caller `is_root`, it must own all of that. One that is interrupted leaves a part sealed, and can be made again.
    Seal { dir: Ino, token: u64, is_root: bool } -> Option<Hindrance>;
    /// `None` unless `ino` is in a tree whose seal is whole.
    StatSealed { ino: Ino } -> Option<Box<SealedStat>>;
    /// If `dir` at `place` is the top of a sealed tree, moves that aside once no other client's kernel keeps it, and returns where
    /// to. The caller removes it, or else the cluster does. It takes root or the sealer.
    Doom { place: Place, dir: Ino, is_root: bool } -> Option<Place>;

    /// Gives an empty directory a quota, or changes the one that a directory has. Returns when that is saved. It asks for no permission.
    SetQuota {
        dir: Ino,
        limits: args::Limits,
        /// The directory need not be empty if this client has claimed it. Then it makes no other call meanwhile, and only root raises a limit.
        counts_entries: bool,
    } -> ();
    /// The quotas that limit a file, or the entries of a directory. Their use includes what this client has yet to save.
    QuotasOver { ino: Ino } -> Vec<Account>;
    /// All quotas, with the use that is saved.
    ListQuotas -> Vec<Account>;
    /// It takes no right, and so shows only what is saved.
    Locate { ino: Ino, children: Vec<Ino> } -> Option<Location>;
}
