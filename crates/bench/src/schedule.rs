//! When requests are due: Poisson arrivals whose rate follows a shape.

use std::str::FromStr;
use std::time::Duration;

use fastrand::Rng;

use crate::args::Traffic;

#[derive(Clone, Copy, Debug)]
pub struct Phase {
    seconds: f64,
    multiple: f64,
}

#[derive(Clone, Debug)]
pub enum Shape {
    /// Multiples of the rate that share the run's length equally.
    Even(Vec<f64>),
    Timed(Vec<Phase>),
}

impl FromStr for Shape {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Shape, Self::Err> {
        let positive = |number: &str| number.parse().ok().filter(|&number: &f64| number > 0.0);
        let phase = |pair: &str| {
            let (seconds, multiple) = pair.split_once(':')?;
            Some(Phase { seconds: positive(seconds)?, multiple: positive(multiple)? })
        };
        Ok(match text {
            "steady" => Shape::Even(vec![1.0]),
            "step" => Shape::Even(vec![0.1, 1.0, 1.0]),
            "stairs" => Shape::Even((1..=10).map(|stair| f64::from(stair) / 10.0).collect()),
            "evening" => {
                let swell = |step| (std::f64::consts::PI * f64::from(step) / 48.0).sin().powi(2);
                Shape::Even((0..=48).map(|step| 0.02 + 0.98 * swell(step)).collect())
            }
            phases => Shape::Timed(
                phases.split(',').map(phase).collect::<Option<_>>().ok_or("write SECONDS:MULTIPLE,..")?,
            ),
        })
    }
}

/// The phases of a run, the warm-up first.
pub struct Schedule {
    phases: Vec<Phase>,
    rate: f64,
    grain_us: u64,
}

impl Schedule {
    pub fn new(traffic: &Traffic) -> Schedule {
        let mut phases = match &traffic.shape {
            Shape::Timed(phases) => phases.clone(),
            Shape::Even(multiples) => {
                let seconds = f64::from(traffic.seconds) / multiples.len() as f64;
                multiples.iter().map(|&multiple| Phase { seconds, multiple }).collect()
            }
        };
        phases.insert(0, Phase { seconds: traffic.warm_up.into(), ..phases[0] });
        Schedule { phases, rate: traffic.rate, grain_us: traffic.grain_us }
    }

    pub fn length(&self) -> Duration {
        Duration::from_secs(self.phases.iter().map(|phase| phase.seconds).sum::<f64>().round() as u64)
    }

    pub fn requests(&self) -> f64 {
        self.phases.iter().map(|phase| phase.seconds * phase.multiple * self.rate).sum()
    }

    /// The rate of the warm-up, and of the phase after it.
    pub fn first_rate(&self) -> f64 {
        self.phases[0].multiple * self.rate
    }

    /// The mean rate after the warm-up.
    pub fn mean_rate(&self) -> f64 {
        let timed = &self.phases[1..];
        let seconds: f64 = timed.iter().map(|phase| phase.seconds).sum();
        timed.iter().map(|phase| phase.seconds * phase.multiple * self.rate).sum::<f64>() / seconds
    }

    pub fn peak_rate(&self) -> f64 {
        self.phases.iter().map(|phase| phase.multiple * self.rate).fold(0.0, f64::max)
    }

    /// A `share` of the arrivals, as times since the start.
    pub fn arrivals(&self, share: f64, mut rng: Rng) -> impl Iterator<Item = Duration> {
        let mut phase_start = 0.0;
        self.phases.iter().flat_map(move |phase| {
            let (mut at, end) = (phase_start, phase_start + phase.seconds);
            let rate = self.rate * phase.multiple * share;
            let mut rng = rng.fork();
            phase_start = end;
            std::iter::from_fn(move || {
                at -= (1.0 - rng.f64()).ln() / rate;
                (at < end).then(|| Duration::from_micros(((at * 1e6) as u64).next_multiple_of(self.grain_us)))
            })
        })
    }
}
