//! Which keys a version is sure to hold, without reading any cell.

use kestrel_trie::Key;

use crate::share::Share;
use crate::tree::{Cursor, Shape};

/// Adds each of the sorted `keys` to the second list if its path enters a complete subtree, and
/// otherwise to the first.
pub(crate) fn sort_out(cursor: Cursor<'_>, keys: &[Key], lists: &mut [Vec<Key>; 2]) {
    let cursor = cursor.follow(keys, |_, _| ());
    if keys.is_empty() || cursor.missing() == Share::NONE {
        return lists[1].extend_from_slice(keys);
    }
    cursor.open(|cursor, shape| match shape {
        Shape::Branch { children: [left, right], masked: false } => {
            let keys = cursor.position.split(keys);
            sort_out(left, keys.0, lists);
            sort_out(right, keys.1, lists);
        }
        _ => lists[0].extend_from_slice(keys),
    });
}
