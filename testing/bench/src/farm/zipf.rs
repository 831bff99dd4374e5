//! Choices of which the k-th is made 1/k as often as the first.

use fastrand::Rng;

pub(super) struct Zipf<T> {
    items: Vec<T>,
    /// The sum of the weights up to each item.
    popularity: Vec<f64>,
}

impl<T> Zipf<T> {
    pub(super) fn new(items: Vec<T>) -> Zipf<T> {
        let popularity = (1..=items.len()).scan(0.0, |sum, rank| {
            *sum += 1.0 / rank as f64;
            Some(*sum)
        });
        Zipf { popularity: popularity.collect(), items }
    }

    pub(super) fn items(&self) -> &[T] {
        &self.items
    }

    pub(super) fn choose(&self, rng: &mut Rng) -> &T {
        let point = rng.f64() * self.popularity[self.items.len() - 1];
        &self.items[self.popularity.partition_point(|&sum| sum < point)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uses_fall_with_rank() {
        let ranks: Zipf<usize> = Zipf::new((0..4).collect());
        let (mut uses, rng) = ([0.0; 4], &mut Rng::with_seed(1));
        (0..100_000).for_each(|_| uses[*ranks.choose(rng)] += 1.0);
        for rank in 1..=4 {
            assert!((0.95..1.05).contains(&(uses[rank - 1] * rank as f64 / uses[0])), "{uses:?}");
        }
    }
}
