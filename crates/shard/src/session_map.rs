//! A map by session for hot paths.

use std::collections::{BTreeMap, BTreeSet};

use deputy_proto::SessionId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// It is walked and stored in order, as a `BTreeMap` is. But a search among thousands takes one or two memory stalls, and not four.
#[derive(Clone)]
pub(crate) struct SessionMap<V> {
    values: FxHashMap<SessionId, V>,
    order: BTreeSet<SessionId>,
}

impl<V> Default for SessionMap<V> {
    fn default() -> Self {
        SessionMap { values: FxHashMap::default(), order: BTreeSet::new() }
    }
}

impl<V> SessionMap<V> {
    pub(crate) fn len(&self) -> usize {
        self.values.len()
    }

    #[inline]
    pub(crate) fn get(&self, id: &SessionId) -> Option<&V> {
        self.values.get(id)
    }

    #[inline]
    pub(crate) fn get_mut(&mut self, id: &SessionId) -> Option<&mut V> {
        self.values.get_mut(id)
    }

    #[inline]
    pub(crate) fn get_or_insert_with(&mut self, id: SessionId, value: impl FnOnce() -> V) -> &mut V {
        self.values.entry(id).or_insert_with(|| {
            self.order.insert(id);
            value()
        })
    }

    pub(crate) fn remove(&mut self, id: &SessionId) -> Option<V> {
        self.values.remove(id).inspect(|_| _ = self.order.remove(id))
    }

    pub(crate) fn sessions(&self) -> &BTreeSet<SessionId> {
        &self.order
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = (&SessionId, &V)> {
        self.order.iter().map(|id| (id, &self.values[id]))
    }
}

impl<V> FromIterator<(SessionId, V)> for SessionMap<V> {
    fn from_iter<I: IntoIterator<Item = (SessionId, V)>>(items: I) -> Self {
        let mut order = BTreeSet::new();
        let values = items.into_iter().inspect(|&(id, _)| _ = order.insert(id)).collect();
        SessionMap { values, order }
    }
}

impl<V: Serialize> Serialize for SessionMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for SessionMap<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(BTreeMap::deserialize(deserializer)?.into_iter().collect())
    }
}
