//! Which objects one archive is known to have, and which of their blocks a read has not given. No I/O.

use std::collections::BTreeSet;

use kestrel_gates::copies::{Set, without};

use super::pack::{self, Object};
use crate::archive::{Heights, set_of};

#[derive(Clone, Default)]
pub(crate) struct Listing {
    /// The heights of the objects that are named as whole.
    whole: Set,
    /// Those of them that have not been opened. Earlier builds gave that name to partial objects too.
    unopened: Set,
    parts: BTreeSet<Object>,
    /// The heights of all objects.
    listed: Set,
    /// Those of them that a read has not given.
    doubted: Set,
}

impl Listing {
    pub(crate) fn held(&self) -> Set {
        without(self.listed.clone(), &self.doubted)
    }

    pub(crate) fn lists(&self, height: u64) -> bool {
        self.listed.contains(&height)
    }

    pub(crate) fn doubted(&self) -> &Set {
        &self.doubted
    }

    pub(crate) fn unopened(&self) -> &Set {
        &self.unopened
    }

    pub(crate) fn doubt(&mut self, heights: &Set) {
        self.doubted.extend(heights & &self.listed);
    }

    pub(crate) fn has(&self, object: Object) -> bool {
        if object.is_whole() {
            self.whole.contains(&object.last())
        } else {
            self.parts.contains(&object)
        }
    }

    /// The listed objects that are for the 16 heights around `height`, the whole one first.
    pub(crate) fn around(&self, height: u64) -> Vec<Object> {
        let whole = Object::whole(height);
        let parts = self.parts.range(whole.siblings()).rev().copied();
        self.has(whole).then_some(whole).into_iter().chain(parts).collect()
    }

    fn add(&mut self, object: Object) {
        if object.is_whole() {
            self.unopened.extend(without(object.heights(), &self.whole));
            self.whole.extend(object.heights());
        } else {
            self.parts.insert(object);
        }
        self.listed.extend(object.heights());
    }

    /// An `object` exists, and has `given` these of the heights that it was `asked` for.
    pub(crate) fn note_read(&mut self, object: Object, asked: &Set, given: &Set) {
        self.add(object);
        self.doubt(asked);
        given.iter().for_each(|it| self.doubted.remove(it.clone()));
        if *given == Object::whole(object.last()).heights() {
            self.unopened.remove(pack::around(object.last()));
        }
    }

    /// The table of a `whole` object has room for only the heights that are `present`.
    pub(crate) fn note_table(&mut self, whole: Object, present: &Set) {
        self.add(whole);
        self.unopened.remove(pack::around(whole.last()));
        let in_parts = self.parts.range(whole.siblings()).flat_map(|it| it.heights()).collect();
        self.doubt(&without(without(whole.heights(), present), &in_parts));
    }

    /// Takes the objects that a listing of the heights `within` has `found`. What has been written since this was as
    /// `before` may be missing from it. Returns the heights of the objects that have vanished.
    pub(crate) fn renew(
        &mut self,
        within: Heights,
        before: &Self,
        found: &BTreeSet<Object>,
    ) -> Set {
        let whole = found.iter().filter(|it| it.is_whole()).flat_map(|it| it.heights()).collect();
        let mut vanished = without(&before.whole & &set_of(within.clone()), &whole);
        for heights in vanished.iter() {
            self.whole.remove(heights.clone());
            self.unopened.remove(heights.clone());
        }
        for part in before.parts.difference(found).filter(|it| within.contains(&it.last())) {
            self.parts.remove(part);
            vanished.extend(part.heights());
            self.doubt(&part.heights());
        }
        for object in found {
            if !object.is_whole() && !self.has(*object) {
                object.heights().into_iter().for_each(|it| self.doubted.remove(it));
            }
            self.add(*object);
        }
        self.listed = &self.whole | &self.parts.iter().flat_map(|it| it.heights()).collect();
        self.doubted = &self.doubted & &self.listed;
        vanished
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_counts_only_for_the_heights_that_it_has() {
        let (mut listing, whole) = (Listing::default(), Object::whole(16));
        let [low, high] = [16..=19, 40..=47].map(|it| Object::with(it).unwrap());
        let renew = |listing: &mut Listing, found: &[Object]| {
            listing.renew(0..=99, &listing.clone(), &found.iter().copied().collect())
        };
        renew(&mut listing, &[whole, high]);
        assert_eq!(listing.held(), Set::from_iter([16..=31, 40..=47]));
        assert_eq!(*listing.unopened(), set_of(16..=31));

        // An earlier build wrote it without its first six blocks, and four of them turn up.
        listing.note_table(whole, &set_of(22..=31));
        renew(&mut listing, &[whole, high]);
        assert_eq!(listing.held(), Set::from_iter([22..=31, 40..=47]));
        renew(&mut listing, &[whole, low, high]);
        assert_eq!(listing.held(), Set::from_iter([16..=19, 22..=31, 40..=47]));
        assert_eq!(listing.around(17), [whole, low]);

        assert_eq!(renew(&mut listing, &[whole]), Set::from_iter([16..=19, 40..=47]));
        assert_eq!(listing.held(), set_of(22..=31));
    }
}
