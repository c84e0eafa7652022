//! A map from ids to boxed values, for tables in which one entry is asked for again and again:
//! the calling thread's, or its process's. The value that was last asked for to be changed is
//! kept in front of the table, where finding it again takes one comparison and no other cache line.

use alloc::boxed::Box;
use alloc::vec::Vec;

pub struct IdMap<K, V> {
    recent: Option<(K, Box<V>)>,
    /// Sorted. Ids mostly grow, so an insertion seldom moves anything. The recent value's is `None`.
    entries: Vec<(K, Option<Box<V>>)>,
    recent_place: usize,
}

impl<K, V> Default for IdMap<K, V> {
    fn default() -> Self {
        Self { recent: None, entries: Vec::new(), recent_place: 0 }
    }
}

impl<K: Ord + Copy, V> IdMap<K, V> {
    #[inline(never)]
    fn search(&self, id: K) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&id, |entry| entry.0)
    }

    fn put_back(&mut self) {
        if let Some((_, value)) = self.recent.take() {
            self.entries[self.recent_place].1 = Some(value);
        }
    }

    #[inline(never)]
    fn bring_forward(&mut self, id: K) -> Option<&mut V> {
        let place = self.search(id).ok()?;
        self.put_back();
        self.recent_place = place;
        Some(&mut self.recent.insert((id, self.entries[place].1.take()?)).1)
    }

    #[inline]
    pub fn get(&self, id: K) -> Option<&V> {
        match &self.recent {
            Some((recent, value)) if *recent == id => Some(value),
            _ => self.entries[self.search(id).ok()?].1.as_deref(),
        }
    }

    #[inline]
    pub fn get_mut(&mut self, id: K) -> Option<&mut V> {
        if self.recent.as_ref().is_none_or(|(recent, _)| *recent != id) {
            return self.bring_forward(id);
        }
        self.recent.as_mut().map(|(_, value)| &mut **value)
    }

    #[inline]
    pub fn get_or_default(&mut self, id: K) -> &mut V
    where
        V: Default,
    {
        if self.get_mut(id).is_none() {
            self.insert(id, V::default());
        }
        self.get_mut(id).expect("it is there now")
    }

    /// The value that was last asked for to be changed, unless the map has changed since.
    pub fn recent(&self) -> Option<&V> {
        self.recent.as_ref().map(|(_, value)| &**value)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn insert(&mut self, id: K, value: impl Into<Box<V>>) {
        self.put_back();
        match self.search(id) {
            Ok(place) => self.entries[place].1 = Some(value.into()),
            Err(place) => self.entries.insert(place, (id, Some(value.into()))),
        }
    }

    pub fn remove(&mut self, id: K) -> Option<Box<V>> {
        self.put_back();
        self.entries.remove(self.search(id).ok()?).1
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.put_back();
        self.entries.iter_mut().filter_map(|entry| entry.1.as_deref_mut())
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (K, &V)> {
        self.entries.iter().map(|(id, value)| {
            (*id, value.as_deref().or(self.recent()).expect("only the recent value is away"))
        })
    }

    pub fn ids(&self) -> impl Iterator<Item = K> {
        self.entries.iter().map(|entry| entry.0)
    }
}

#[cfg(test)]
mod tests {
    use alloc::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_an_ordinary_map(steps in prop::collection::vec((0..4, 0..6_u8), 0..60)) {
            let (mut map, mut plain) = (IdMap::<u8, usize>::default(), BTreeMap::new());
            for (value, (action, id)) in steps.into_iter().enumerate() {
                match action {
                    0 => (map.insert(id, value), plain.insert(id, value)).0,
                    1 => prop_assert_eq!(map.remove(id).map(|it| *it), plain.remove(&id)),
                    2 => prop_assert_eq!(map.get_mut(id), plain.get_mut(&id)),
                    _ => prop_assert!(map.values_mut().eq(plain.values_mut())),
                }
                prop_assert_eq!(map.get(id), plain.get(&id));
                prop_assert!(map.iter().eq(plain.iter().map(|(id, value)| (*id, value))));
            }
        }
    }
}
