use std::ops::{Add, AddAssign};

use serde::{Deserialize, Serialize};

const UNIT: i128 = 1_000_000_000;

/// How much of an amount may be rounded off, as the error of the floating-point sums that gave it. A product's error
/// goes with its own size. A difference, as of two prices, has that of its larger terms, and this allows for terms up to 65,536.
/// Between larger sums of money it is whole cents but for an error that its own last bit bounds, as the terms had no finer one.
fn tolerance(amount: f64) -> f64 {
    let of_a_difference = (amount.abs() * 1e-9).min(1e-11);
    let cents = (amount * 100.0).round();
    let is_cents = cents != 0.0 && (amount - cents / 100.0).abs() * (UNIT as f64) < 0.5;
    let of_balances = if is_cents { 2.0 * last_bit(amount) } else { 0.0 };
    of_a_difference.max(of_balances).max(amount.abs() * 1e-13)
}

/// The worth of the lowest bit that is set in a number. That of a power of two is only approximate.
fn last_bit(number: f64) -> f64 {
    let bits = number.to_bits();
    (number - f64::from_bits(bits & (bits - 1))).abs()
}

/// A counter's value, or an amount to add, in billionths. Floating-point sums depend on how they
/// are grouped, and replicas group them differently; these do not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count(pub i128);

impl Count {
    /// Fails, with what an amount must be, if a counter cannot hold this one.
    pub fn from_number(number: f64) -> Result<Count, &'static str> {
        if number.is_nan() || number.abs() > i64::MAX as f64 {
            return Err("at most 2^63 in size");
        }
        // Such a float is coarser than a billionth, so the nearest billionth would keep its error.
        if number.abs() >= f64::from(1 << 23)
            && number.fract() != 0.0
            && let Some(as_written) = Count::from_decimal(&number.to_string())
        {
            return Ok(as_written);
        }
        let units = number.fract() * UNIT as f64;
        if (units - units.round()).abs() > tolerance(number) * UNIT as f64 {
            return Err(
                "a whole number of billionths, which is all that a counter holds: round it to 9 decimal places",
            );
        }
        Ok(Count(number.trunc() as i128 * UNIT + units.round() as i128))
    }

    /// Exactly a decimal of up to nine places and no exponent, as a count is displayed.
    pub fn from_decimal(text: &str) -> Option<Count> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let scale = 10u32.pow(9u32.checked_sub(fraction.len().try_into().ok()?)?);
        let billionths =
            if fraction.is_empty() { 0 } else { i128::from(fraction.parse::<u32>().ok()? * scale) };
        let billionths = if whole.starts_with('-') { -billionths } else { billionths };
        whole.parse::<i128>().ok()?.checked_mul(UNIT)?.checked_add(billionths).map(Count)
    }

    #[inline]
    pub fn to_number(self) -> f64 {
        // 128-bit division is slow, and most counts are small.
        match i32::try_from(self.0 >> 22) {
            Ok(_) => self.0 as i64 as f64 / UNIT as f64,
            Err(_) => self.divide_exactly(),
        }
    }

    /// It is rounded only once: the quotient has far more bits than a float, and its last stands for any remainder.
    fn divide_exactly(self) -> f64 {
        let (size, unit) = (self.0.unsigned_abs(), UNIT.unsigned_abs());
        let shift = size.leading_zeros();
        let quotient = ((size << shift) / unit) | u128::from(!(size << shift).is_multiple_of(unit));
        (quotient as f64 / (1u128 << shift) as f64).copysign(self.0 as f64)
    }
}

impl std::fmt::Display for Count {
    /// Every digit, which a float may not be able to hold.
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (sign, whole, fraction) =
            (if self.0 < 0 { "-" } else { "" }, (self.0 / UNIT).abs(), (self.0 % UNIT).abs());
        write!(f, "{sign}{whole}{}", format!(".{fraction:09}").trim_end_matches(['0', '.']))
    }
}

impl Add for Count {
    type Output = Count;
    fn add(self, other: Count) -> Count {
        Count(self.0.wrapping_add(other.0))
    }
}

impl AddAssign for Count {
    fn add_assign(&mut self, other: Count) {
        *self = *self + other;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_is_read_as_the_nearest_number() {
        for whole in
            [0, 9_007_199, 10_000_000, (1 << 53) + 1, (1 << 53) + 3, (1 << 70) + (1 << 17), 10i128.pow(29)]
        {
            for part in [0, 1, 100_000_000, 500_000_000, UNIT - 1] {
                let nearest: f64 = format!("{whole}.{part:09}").parse().unwrap();
                let units = whole * UNIT + part;
                assert_eq!([units, -units].map(|it| Count(it).to_number()), [nearest, -nearest]);
            }
        }
    }

    #[test]
    fn a_large_amount_is_taken_as_it_was_written() {
        for amount in ["20000000.1", "-9000000.05", "123456789.12", "4611686018427387904"] {
            assert_eq!(Count::from_number(amount.parse().unwrap()).unwrap().to_string(), amount);
        }
    }

    #[test]
    fn a_count_is_read_back_exactly_as_it_is_displayed() {
        for count in [0, 1, -1, 10 * UNIT, -UNIT / 2, 100 * UNIT + 10, i128::MAX, i128::MIN].map(Count) {
            assert_eq!(Count::from_decimal(&count.to_string()), Some(count));
        }
        assert_eq!(Count(-10 * UNIT - UNIT / 20).to_string(), "-10.05");
        for inexact in ["1e3", "1.5e3", "0.0000000001", &"9".repeat(30)] {
            assert_eq!(Count::from_decimal(inexact), None);
        }
    }
}
