//! Histograms that can be saved and added, and in which a miss is infinitely slow.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{self, Serializer as _, V2Serializer};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

#[derive(Clone, Serialize, Deserialize)]
pub struct Latencies {
    #[serde(serialize_with = "encode", deserialize_with = "decode")]
    micros: Histogram<u64>,
    missed: u64,
}

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies { micros: Histogram::new(2).expect("two digits are allowed"), missed: 0 }
    }
}

/// In milliseconds, each rounded up by less than 1%. JSON shows infinity as `null`.
#[derive(Clone, Copy, Serialize)]
pub struct Percentiles {
    pub answered: u64,
    pub missed: u64,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
    /// Leaving out misses. Under overload, it shows how those fared who were let in.
    pub p99_answered: f64,
    pub max_answered: f64,
}

impl Latencies {
    /// `None` is a miss.
    pub fn record(&mut self, latency: Option<Duration>) {
        match latency {
            Some(latency) => self.micros.record(latency.as_micros() as u64).expect("the histogram grows"),
            None => self.missed += 1,
        }
    }

    pub fn merge(&mut self, other: &Latencies) {
        self.micros.add(&other.micros).expect("the histogram grows");
        self.missed += other.missed;
    }

    pub fn percentiles(&self) -> Percentiles {
        let (answered, missed) = (self.micros.len(), self.missed);
        let at = |quantile: f64| match quantile * (answered + missed) as f64 {
            rank if rank > answered as f64 => f64::INFINITY,
            rank => self.micros.value_at_quantile(rank / answered.max(1) as f64) as f64 / 1e3,
        };
        Percentiles {
            answered,
            missed,
            p50: at(0.5),
            p90: at(0.9),
            p99: at(0.99),
            p999: at(0.999),
            max: at(1.0),
            p99_answered: self.micros.value_at_quantile(0.99) as f64 / 1e3,
            max_answered: self.micros.max() as f64 / 1e3,
        }
    }
}

fn encode<S: Serializer>(histogram: &Histogram<u64>, serializer: S) -> Result<S::Ok, S::Error> {
    let mut bytes = Vec::new();
    V2Serializer::new().serialize(histogram, &mut bytes).map_err(ser::Error::custom)?;
    serializer.serialize_str(&STANDARD.encode(bytes))
}

fn decode<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Histogram<u64>, D::Error> {
    let bytes = STANDARD.decode(String::deserialize(deserializer)?).map_err(de::Error::custom)?;
    let mut histogram: Histogram<u64> =
        serialization::Deserializer::new().deserialize(&mut bytes.as_slice()).map_err(de::Error::custom)?;
    histogram.auto(true);
    Ok(histogram)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_are_infinitely_slow_after_saving_and_merging() {
        let (mut fast, mut slow) = (Latencies::default(), Latencies::default());
        (0..97).for_each(|_| fast.record(Some(Duration::from_micros(100))));
        [Some(Duration::from_secs(9)), None, None].into_iter().for_each(|latency| slow.record(latency));
        let mut merged: Latencies = serde_json::from_str(&serde_json::to_string(&fast).unwrap()).unwrap();
        merged.merge(&slow);
        let percentiles = merged.percentiles();
        assert_eq!((percentiles.p90, percentiles.p99), (0.1, f64::INFINITY));
    }
}
