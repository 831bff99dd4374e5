//! An ordered map by name, for tables that are too large for the processor's cache.
//!
//! A `BTreeMap` of 100,000 names is six levels deep, and a search stalls twice on each of the lower three. This B-tree is wide, and
//! asks for all of a leaf at once. A node goes only when it is empty, which suits names that come and go.

use std::hint::black_box;

use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

use crate::bound::Bound;

/// A node splits when it grows past these. They are small in tests, so that a few edits make many levels.
const LEAF_ITEMS: usize = if cfg!(test) { 3 } else { 16 };
const BRANCH_ITEMS: usize = if cfg!(test) { 3 } else { 64 };

#[derive(Clone)]
pub(crate) struct BoundMap<V> {
    root: Node<V>,
    len: usize,
}

/// Its items are in order. Only the root may have none.
#[derive(Clone)]
enum Node<V> {
    Leaf(Vec<(Bound, V)>),
    /// Each child with its first key.
    Branch(Vec<(Bound, Node<V>)>),
}

impl<V> Default for BoundMap<V> {
    fn default() -> Self {
        BoundMap { root: Node::Leaf(Vec::new()), len: 0 }
    }
}

impl<V> BoundMap<V> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The last item whose key `is_early`, which must hold for all keys up to some one.
    #[inline]
    pub(crate) fn last_where(&self, is_early: impl Fn(&Bound) -> bool) -> Option<&(Bound, V)> {
        let mut node = &self.root;
        loop {
            match node {
                Node::Leaf(items) => return items[..count_in_leaf(items, is_early)].last(),
                Node::Branch(items) => node = &items[..items.partition_point(|it| is_early(&it.0))].last()?.1,
            }
        }
    }

    /// The items before `end`, last first. Each takes a search, and none is made ahead.
    pub(crate) fn before(&self, end: Bound) -> impl Iterator<Item = &(Bound, V)> {
        let mut last: Option<&Bound> = None;
        std::iter::from_fn(move || {
            let end = last.unwrap_or(&end);
            self.last_where(|key| key < end).inspect(|(key, _)| last = Some(key))
        })
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &(Bound, V)> {
        self.root.iter()
    }

    /// It takes the place of any item with that key.
    pub(crate) fn insert(&mut self, key: Bound, value: V) {
        self.len += usize::from(self.root.insert(key, value));
        if let Some(upper) = self.root.split_if_full() {
            let lower = std::mem::replace(&mut self.root, Node::Branch(Vec::new()));
            self.root = Node::Branch(vec![lower.with_first_key(), upper.with_first_key()]);
        }
    }

    pub(crate) fn remove(&mut self, key: &Bound) -> Option<V> {
        let value = self.root.remove(key)?;
        self.len -= 1;
        while let Node::Branch(items) = &mut self.root
            && items.len() == 1
        {
            self.root = items.remove(0).1;
        }
        Some(value)
    }
}

impl<V> Node<V> {
    fn first_key(&self) -> Option<&Bound> {
        match self {
            Node::Leaf(items) => items.first().map(|it| &it.0),
            Node::Branch(items) => items.first().map(|it| &it.0),
        }
    }

    fn with_first_key(self) -> (Bound, Node<V>) {
        (self.first_key().expect("it is half of a full node").clone(), self)
    }

    fn iter(&self) -> Box<dyn Iterator<Item = &(Bound, V)> + '_> {
        match self {
            Node::Leaf(items) => Box::new(items.iter()),
            Node::Branch(items) => Box::new(items.iter().flat_map(|(_, child)| child.iter())),
        }
    }

    /// Returns whether the key is new.
    fn insert(&mut self, key: Bound, value: V) -> bool {
        match self {
            Node::Leaf(items) => {
                let at = count_in_leaf(items, |it| *it < key);
                let is_new = items.get(at).is_none_or(|it| it.0 != key);
                if is_new {
                    insert_into(items, at, (key, value), LEAF_ITEMS)
                } else {
                    items[at].1 = value
                }
                is_new
            }
            Node::Branch(items) => {
                let earlier = items.partition_point(|it| it.0 <= key);
                if earlier == 0 {
                    items[0].0 = key.clone();
                }
                let at = earlier.saturating_sub(1);
                let is_new = items[at].1.insert(key, value);
                if let Some(upper) = items[at].1.split_if_full() {
                    insert_into(items, at + 1, upper.with_first_key(), BRANCH_ITEMS);
                }
                is_new
            }
        }
    }

    fn split_if_full(&mut self) -> Option<Node<V>> {
        match self {
            Node::Leaf(items) => {
                (items.len() > LEAF_ITEMS).then(|| Node::Leaf(items.split_off(items.len() / 2)))
            }
            Node::Branch(items) => {
                (items.len() > BRANCH_ITEMS).then(|| Node::Branch(items.split_off(items.len() / 2)))
            }
        }
    }

    fn remove(&mut self, key: &Bound) -> Option<V> {
        match self {
            Node::Leaf(items) => {
                let at = count_in_leaf(items, |it| it < key);
                (items.get(at)?.0 == *key).then(|| remove_from(items, at).1)
            }
            Node::Branch(items) => {
                let at = items.partition_point(|it| it.0 <= *key).checked_sub(1)?;
                let (first, child) = &mut items[at];
                let value = child.remove(key)?;
                if first == key {
                    match child.first_key() {
                        Some(next) => *first = next.clone(),
                        None => drop(remove_from(items, at)),
                    }
                }
                Some(value)
            }
        }
    }
}

/// How many of its keys are early. No read depends on another, so a cold leaf costs one memory stall.
#[inline]
fn count_in_leaf<V>(items: &[(Bound, V)], is_early: impl Fn(&Bound) -> bool) -> usize {
    black_box(items.iter().fold(0, |all, (key, _)| all ^ key.first_word()));
    items.partition_point(|it| is_early(&it.0))
}

/// It never takes room for more than one beyond the `most`.
fn insert_into<T>(items: &mut Vec<T>, at: usize, item: T, most: usize) {
    if items.len() == items.capacity() {
        items.reserve_exact((2 * items.len()).clamp(2, most + 1) - items.len());
    }
    items.insert(at, item);
}

fn remove_from<T>(items: &mut Vec<T>, at: usize) -> T {
    let item = items.remove(at);
    if items.capacity() > 8 * items.len().max(1) {
        items.shrink_to(2 * items.len());
    }
    item
}

/// As a `BTreeMap` is.
impl<V: Serialize> Serialize for BoundMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use deputy_proto::{Name, encode};

    use super::*;

    #[test]
    fn agrees_with_a_btree_as_it_grows_and_empties() {
        for seed in 0..100 {
            let mut rng = fastrand::Rng::with_seed(seed);
            // With a long enough stem all heads are alike.
            let stem = "x".repeat(rng.usize(..18));
            let key = |number: u32| Bound::from(Name::new(format!("{stem}{number}").as_bytes()).unwrap());
            let (mut map, mut model) = (BoundMap::default(), BTreeMap::new());
            for step in 0..900u32 {
                let (edited, sought) = (key(rng.u32(..150)), key(rng.u32(..160)));
                if rng.u32(..10) < [8, 0, 5][step as usize / 300] {
                    map.insert(edited.clone(), step);
                    model.insert(edited, step);
                } else {
                    let edited = model.keys().next().filter(|_| rng.bool()).cloned().unwrap_or(edited);
                    assert_eq!(map.remove(&edited), model.remove(&edited));
                }
                assert_eq!((map.len(), map.is_empty()), (model.len(), model.is_empty()));
                let last = map.last_where(|key| *key <= sought).map(|(key, value)| (key, value));
                assert!(last == model.range(..=&sought).next_back());
                let before = map.before(sought.clone()).map(|(key, value)| (key, value));
                assert!(before.eq(model.range(..sought).rev()));
                assert!(step % 20 != 0 || encode(&map) == encode(&model));
            }
        }
    }
}
