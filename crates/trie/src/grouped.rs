//! Putting the nodes that can be hashed side by side next to each other.

/// A counting sort by a small number. Also returns where each number's items end.
pub(crate) fn grouped<T: Copy>(items: &[T], group: impl Fn(&T) -> usize) -> (Vec<T>, Vec<usize>) {
    let mut next = vec![0; items.iter().map(&group).max().map_or(0, |most| most + 1)];
    items.iter().for_each(|item| next[group(item)] += 1);
    let mut sum = 0;
    for count in &mut next {
        (*count, sum) = (sum, sum + *count);
    }
    let mut sorted = items.to_vec();
    for item in items {
        let at = &mut next[group(item)];
        sorted[*at] = *item;
        *at += 1;
    }
    (sorted, next)
}
