//! Says which of a shard's runs may have an id, from a few neighbouring cache lines.
//!
//! Each run's [`Sketch`] says the same, more exactly. But to ask thirty of those is 200 cache misses.

use std::collections::BTreeSet;

use super::forms::{Digits, Forms, SHAPES, Shape};
use super::{Sketch, Sought, shared_prefix};

/// For the first runs of one list, up to as many as a mask has bits.
pub struct Routes {
    /// Those of the newest run.
    pub forms: Forms,
    routes: Box<[Route]>,
    /// For each route, the [places](Route::place) between which each run's band lies.
    bands: Box<[[u64; 2]]>,
}

struct Route {
    shape: Shape,
    /// The ends of all its bands begin with so many bytes of this.
    start: Digits,
    shared: usize,
    /// The runs that may have an id outside their band.
    unsure: u64,
}

impl Route {
    /// A higher id never has a lower place.
    fn place(&self, id: &Digits) -> u64 {
        let (start, rest) = id.split_at(self.shared);
        match start.cmp(&self.start[..self.shared]) {
            std::cmp::Ordering::Less => 0,
            std::cmp::Ordering::Equal => {
                u64::from_be_bytes(*rest.first_chunk().expect("it is left"))
            }
            std::cmp::Ordering::Greater => u64::MAX,
        }
    }
}

impl Routes {
    /// The most runs that it speaks for.
    pub const RUNS: usize = u64::BITS as usize;

    /// For runs with these `sketches`, newest first.
    pub fn new(forms: Forms, sketches: &[Option<&Sketch>]) -> Self {
        let sketches = &sketches[..sketches.len().min(Self::RUNS)];
        let sketches =
            Vec::from_iter(sketches.iter().map(|it| it.filter(|it| it.bands.forms == forms)));
        let shapes =
            BTreeSet::from_iter(sketches.iter().flatten().flat_map(|it| it.bands.shapes()));
        let (mut routes, mut bands) = (Vec::new(), Vec::new());
        for shape in shapes.into_iter().take(SHAPES) {
            let band = |it: &Sketch| Some([it.bands.after(shape)?, it.bands.last(shape)?]);
            let ends = Vec::from_iter(sketches.iter().map(|it| it.and_then(band)));
            let all = ends.iter().flatten().flatten();
            let Some((lowest, highest)) = all.clone().min().zip(all.max()) else { continue };
            let shared = shared_prefix(lowest, highest).min(size_of::<Digits>() - size_of::<u64>());
            let is_unsure = |it: &Option<&Sketch>| it.is_none_or(|it| it.unbanded.may_have(shape));
            let unsure = sketches.iter().rfold(0, |mask, it| mask << 1 | u64::from(is_unsure(it)));
            let route = routes.push_mut(Route { shape, start: *lowest, shared, unsure });
            let places = |ends: &[Digits; 2]| ends.each_ref().map(|end| route.place(end));
            bands.extend(ends.iter().map(|ends| ends.as_ref().map_or([u64::MAX, 0], places)));
        }
        Self { forms, routes: routes.into(), bands: bands.into() }
    }

    /// A bit for each run that may have the key, the newest lowest. `None` if any may.
    pub fn runs(&self, sought: &Sought<'_>) -> Option<u64> {
        let id = sought.id(self.forms)?;
        let at = self.routes.iter().position(|route| route.shape == id.prefix.shape)?;
        let (route, runs) = (&self.routes[at], self.bands.len() / self.routes.len());
        let (place, bands) = (route.place(&id.digits), &self.bands[at * runs..][..runs]);
        let holds = |&[after, last]: &[u64; 2]| u64::from(after <= place && place <= last);
        Some(route.unsure | bands.iter().rfold(0, |mask, band| mask << 1 | holds(band)))
    }
}
