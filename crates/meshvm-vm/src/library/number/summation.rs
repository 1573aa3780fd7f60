//! Sums without intermediate rounding, by Shewchuk's non-overlapping expansions.

/// An exact sum of finite floats, as non-overlapping terms of increasing magnitude.
#[derive(Default)]
pub(super) struct ExactSum {
    terms: Vec<f64>,
}

/// Returns the rounded sum and its rounding error.
fn add_exactly(left: f64, right: f64) -> (f64, f64) {
    let (large, small) = if left.abs() < right.abs() { (right, left) } else { (left, right) };
    let sum = large + small;
    (sum, small - (sum - large))
}

impl ExactSum {
    /// Returns `None` if the sum overflows.
    pub(super) fn add(&mut self, mut value: f64) -> Option<()> {
        self.terms.retain_mut(|term| {
            (value, *term) = add_exactly(value, *term);
            *term != 0.0
        });
        if value != 0.0 {
            self.terms.push(value);
        }
        value.is_finite().then_some(())
    }

    pub(super) fn count_terms(&self) -> usize {
        self.terms.len()
    }

    /// Returns the correctly rounded sum.
    pub(super) fn round(mut self) -> f64 {
        let (mut total, mut error) = (self.terms.pop().unwrap_or(0.0), 0.0);
        while error == 0.0
            && let Some(term) = self.terms.pop()
        {
            (total, error) = add_exactly(total, term);
        }
        // An error of exactly half a unit is not a tie if smaller terms of the same sign remain.
        let neighbor = total + 2.0 * error;
        let is_past_tie = self.terms.last().is_some_and(|term| (*term < 0.0) == (error < 0.0));
        if is_past_tie && neighbor - total == 2.0 * error { neighbor } else { total }
    }
}

/// Returns the Euclidean norm: the square root of a compensated sum of squares, with one Newton correction.
pub(super) fn compute_norm(coordinates: &[f64]) -> f64 {
    let largest = coordinates.iter().fold(0.0, |largest: f64, coordinate| largest.max(coordinate.abs()));
    if largest.is_finite() && coordinates.iter().any(|coordinate| coordinate.is_nan()) {
        return f64::NAN;
    } else if largest.is_infinite() || largest == 0.0 {
        return largest;
    }
    let (_, exponent) = libm::frexp(largest);
    let sum_squares = |subtracted_root: f64| {
        let (mut sum, mut error) = (0.0, 0.0);
        let scaled = coordinates.iter().map(|coordinate| (libm::ldexp(*coordinate, -exponent), 1.0));
        for (value, sign) in scaled.chain([(subtracted_root, -1.0)]) {
            let square = value * value;
            let (next_sum, addition_error) = add_exactly(sum, sign * square);
            (sum, error) = (next_sum, error + addition_error + sign * value.mul_add(value, -square));
        }
        sum + error
    };
    let root = sum_squares(0.0).sqrt();
    libm::ldexp(root + sum_squares(root) / (2.0 * root), exponent)
}
