//! A sorted map for the parts of the catalog that grow with the number of extents or runs.
//!
//! Its entries lie in pages, which a clone shares until one side changes them. So a voter can freeze a catalog of
//! millions of extents at once, and go on applying commands while another thread encodes the frozen one.

use std::collections::BTreeMap;
use std::ops::{Index, Range};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug)]
pub(crate) struct PagedMap<K, V, const PAGE_ENTRIES: usize = 1024> {
    /// In order, and none is empty. Each comes with a key that is above all keys before it, and above none of its own.
    pages: Vec<(K, Page<K, V>)>,
    length: usize,
}

type Page<K, V> = Arc<Vec<(K, V)>>;

impl<K, V, const PAGE_ENTRIES: usize> Default for PagedMap<K, V, PAGE_ENTRIES> {
    fn default() -> Self {
        PagedMap { pages: Vec::new(), length: 0 }
    }
}

impl<K: Copy + Ord, V: Clone, const PAGE_ENTRIES: usize> PagedMap<K, V, PAGE_ENTRIES> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.find(key).is_some()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.find(key).map(|(page, place)| &self.pages[page].1[place].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find(key).map(|(page, place)| &mut Arc::make_mut(&mut self.pages[page].1)[place].1)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        if self.last_key().is_none_or(|last| *last < key) {
            self.push(key, value);
            return None;
        }
        let page = self.page_of(&key);
        let (bound, entries) = &mut self.pages[page];
        let entries = Arc::make_mut(entries);
        match entries.binary_search_by_key(&key, |(key, _)| *key) {
            Ok(place) => return Some(std::mem::replace(&mut entries[place].1, value)),
            Err(place) => entries.insert(place, (key, value)),
        }
        (*bound, self.length) = (key.min(*bound), self.length + 1);
        if entries.len() > PAGE_ENTRIES {
            let upper = entries.split_off(PAGE_ENTRIES / 2);
            entries.shrink_to_fit();
            self.pages.insert(page + 1, (upper[0].0, Arc::new(upper)));
        }
        None
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (page, place) = self.find(key)?;
        let entries = Arc::make_mut(&mut self.pages[page].1);
        let (_, value) = entries.remove(place);
        self.length -= 1;
        if entries.len() < entries.capacity() / 3 {
            entries.shrink_to_fit();
        }
        let left = entries.len();
        if left == 0 {
            self.pages.remove(page);
        } else if page > 0 && self.pages[page - 1].1.len() + left <= PAGE_ENTRIES / 2 {
            let (_, entries) = self.pages.remove(page);
            Arc::make_mut(&mut self.pages[page - 1].1).extend(Arc::unwrap_or_clone(entries));
        }
        Some(value)
    }

    pub fn last_key(&self) -> Option<&K> {
        self.pages.last()?.1.last().map(|(key, _)| key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.pages.iter().flat_map(|(_, entries)| entries.iter()).map(|(key, value)| (key, value))
    }

    /// The entries whose keys are `first` or higher.
    pub fn iter_from(&self, first: K) -> impl Iterator<Item = (&K, &V)> {
        let pages = self.pages[self.page_of(&first)..].iter();
        let entries = pages.flat_map(move |(_, entries)| &entries[entries.partition_point(|(key, _)| *key < first)..]);
        entries.map(|(key, value)| (key, value))
    }

    /// The values whose keys lie in a range. There are none if it ends before it starts.
    pub fn values_in(&self, Range { start, end }: Range<K>) -> impl Iterator<Item = &V> {
        let pages = self.pages[self.page_of(&start)..].iter().take_while(move |(bound, _)| *bound < end);
        pages.flat_map(move |(_, entries)| {
            let [from, to] = [start, end].map(|limit| entries.partition_point(|(key, _)| *key < limit));
            entries[from.min(to)..to].iter().map(|(_, value)| value)
        })
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    /// Ids only grow, so this is the usual case. It leaves full pages behind, where splitting would leave halves.
    fn push(&mut self, key: K, value: V) {
        match self.pages.last_mut().filter(|(_, entries)| entries.len() < PAGE_ENTRIES) {
            Some((_, entries)) => Arc::make_mut(entries).push((key, value)),
            None => self.pages.push((key, Arc::new(vec![(key, value)]))),
        }
        self.length += 1;
    }

    fn page_of(&self, key: &K) -> usize {
        self.pages.partition_point(|(bound, _)| bound <= key).saturating_sub(1)
    }

    fn find(&self, key: &K) -> Option<(usize, usize)> {
        let page = self.page_of(key);
        Some((page, self.pages.get(page)?.1.binary_search_by_key(key, |(key, _)| *key).ok()?))
    }
}

impl<K: Copy + Ord, V: Clone> Index<&K> for PagedMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the map")
    }
}

impl<K: Copy + Ord, V: Clone, const N: usize> FromIterator<(K, V)> for PagedMap<K, V, N> {
    fn from_iter<Entries: IntoIterator<Item = (K, V)>>(entries: Entries) -> Self {
        let mut map = PagedMap::default();
        entries.into_iter().for_each(|(key, value)| _ = map.insert(key, value));
        map
    }
}

impl<K: Copy + Ord + Serialize, V: Clone + Serialize, const N: usize> Serialize for PagedMap<K, V, N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(Vec::from_iter(self.iter()))
    }
}

impl<'de, K: Copy + Ord + Deserialize<'de>, V: Clone + Deserialize<'de>, const N: usize> Deserialize<'de>
    for PagedMap<K, V, N>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(PagedMap::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tokenizer;

    #[test]
    fn it_behaves_like_a_btree_and_a_clone_never_changes() {
        let (mut map, mut model, mut clones) = (PagedMap::<_, _>::default(), BTreeMap::new(), Vec::new());
        for step in 0..120_000_u64 {
            let random = Tokenizer::new(0).bytes(&step.to_le_bytes()).0;
            let key = (random >> 8) % 8000;
            // It grows and shrinks in turn, so that pages split, merge and vanish.
            if random % 100 < [90, 1][step as usize / 30_000 % 2] {
                assert_eq!(map.insert(key, step), model.insert(key, step));
            } else {
                assert_eq!(map.remove(&key), model.remove(&key));
            }
            let other = key.wrapping_mul(31) % 8000;
            assert_eq!(map.get_mut(&other).map(|it| *it += 1), model.get_mut(&other).map(|it| *it += 1));
            assert!(map.iter_from(other).take(3).eq(model.range(other..).take(3)));
            assert!(map.values_in(other..other + 9).eq(model.range(other..other + 9).map(|(_, value)| value)));
            assert_eq!((map.len(), map.last_key()), (model.len(), model.keys().next_back()));
            clones.extend(step.is_multiple_of(7000).then(|| (map.clone(), model.clone())));
        }
        assert!(clones.iter().all(|(map, model)| map.iter().eq(model)));
        assert!(map.pages.len() <= 2, "{} entries take {} pages", map.len(), map.pages.len());
    }
}
