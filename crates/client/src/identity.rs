//! Identities that a caller keeps, and where they can be judged.
//!
//! *Refused* needs proof, and the lack of a receipt is proof only in a store that would have it. So an
//! identity that is handed to a caller names its *home*: the partition, store and epoch it was sent to.
//! If it reached none, it names its *aim* there: whatever its client knew of the cluster.
//!
//! Nothing that a client adds may prove more than the identity that it was given, since the caller can
//! send that again. So one that came with no `born` never gets any but [`Identity::FINDS_OUT`].

use shardroot_types::Origin;

use crate::commits::{Caller, Prepared, Unsaved};
use crate::route::Route;
use crate::{Bytes, Cause, Client, CommitError, Cursor, Identity, Receipt, Result, Seq};

/// An aim is `to:PARTITION@PLACE,...`. A group's has no partition.
const AIM: &str = "to:";
/// In a `home`, it comes before [`Unsaved::bare_under`].
const BARE_UNDER: char = '~';

/// The same identity, for a look-up that starts no commit.
pub(crate) fn finding_out(id: Identity) -> Identity {
    let born = Some(if id.is_bare() { Identity::FINDS_OUT } else { 0 });
    let home = id.home.as_deref().map(|text| split_bare(text).0.into());
    Identity { born, home, ..id }
}

/// The [`Unsaved::bare_under`] that `id` was handed out with.
pub(crate) fn bare_under(id: &Identity) -> Option<u64> {
    split_bare(id.home.as_deref()?).1.filter(|_| id.is_bare())
}

fn split_bare(home: &str) -> (&str, Option<u64>) {
    let parse = |(place, fence)| Some((place, Some(u64::from_str_radix(fence, 16).ok()?)));
    home.split_once(BARE_UNDER).and_then(parse).unwrap_or((home, None))
}

/// As text it is `PARTITION@STORE.EPOCH`, and for an identity that follows its group then `+REVIVED+CLUSTER`.
#[derive(Clone, Copy)]
pub(crate) struct Home {
    pub partition: u32,
    pub origin: Origin,
    /// See [`Identity::revived`].
    pub revived: Seq,
    /// The nonce of the cluster in which its receipt moves, or 0 if it stays.
    pub cluster: u64,
}

impl Home {
    /// That of commits sent by `route`, once a store has answered there.
    pub fn of(route: &Route) -> Option<Self> {
        let (id, epoch) = route.seen.origin.get()?;
        let origin = Origin { id: u128::from_str_radix(id, 16).ok()?, epoch: *epoch };
        Some(Self { partition: route.partition, origin, revived: 0, cluster: 0 })
    }

    /// The same, for an identity that follows its group.
    pub fn in_pool(route: &Route, revived: Seq) -> Option<Self> {
        Some(Self { revived, cluster: route.fleet.known.nonce(), ..Self::of(route)? })
    }

    /// The one that `id` names.
    pub fn named_by(id: Option<&Identity>) -> Result<Option<Self>, CommitError> {
        let Some(text) = id.and_then(|id| id.home.as_deref()) else { return Ok(None) };
        let text = split_bare(text).0;
        let (place, rest) = text.split_once('+').unwrap_or((text, "0+0"));
        let parsed = place.parse().ok().and_then(|Cursor { seq, origin, .. }| {
            let (revived, cluster) = rest.split_once('+')?;
            let (revived, cluster) =
                (revived.parse().ok()?, u64::from_str_radix(cluster, 16).ok()?);
            Some(Self { partition: seq.try_into().ok()?, origin: origin?, revived, cluster })
        });
        let why = || format!("{text:?} is no identity's `home`: give it as the client made it");
        parsed.map(Some).ok_or_else(|| CommitError::Invalid(why()))
    }

    pub fn text(self) -> Box<str> {
        let place = Cursor::at(self.origin, self.partition.into());
        match (self.revived, self.cluster) {
            (0, 0) => place.to_string().into(),
            (revived, cluster) => format!("{place}+{revived}+{cluster:x}").into(),
        }
    }
}

impl Unsaved {
    /// Gives its identity that `home`.
    pub fn at(mut self, home: Option<Home>) -> Self {
        let text = |home: Home| match self.bare_under {
            Some(fence) => format!("{}{BARE_UNDER}{fence:x}", home.text()).into(),
            None => home.text(),
        };
        self.identity.iter_mut().for_each(|id| id.home = home.map(text));
        self
    }
}

impl Client {
    /// Commit `number` of `name`, with the [`born`](Identity::born) that this plain partition has now.
    /// Record it before the first attempt. For a group, see [`GroupReader`](crate::GroupReader).
    pub async fn identity(&self, name: impl Into<Bytes>, number: u64) -> Result<Identity> {
        let id = Identity::new(name, number);
        let born = Some(self.leader_for(None).await?.fence);
        Ok(Identity { born, home: Home::of(self.route()).map(Home::text), ..id })
    }

    /// Takes `id`'s aim, if it has one. The result doubts a refusal from anywhere else, and gives an aim to
    /// an identity that would be handed out with no home.
    pub(crate) fn weigh_aim(
        &self,
        id: &mut Identity,
        is_in_group: bool,
    ) -> impl FnOnce(Unsaved) -> Unsaved + use<> {
        let (aim, route) = (id.home.take_if(|it| it.starts_with(AIM)), self.route().clone());
        move |mut unsaved| {
            let Some(id) = &mut unsaved.identity else { return unsaved };
            let partition = if is_in_group { String::new() } else { route.partition.to_string() };
            let (stem, nonce) = (format!("{AIM}{partition}@"), route.fleet.known.nonce());
            let Some(aim) = aim else {
                let places = match nonce {
                    0 => route.fleet.seeds.join(","),
                    nonce => format!("{nonce:x}"),
                };
                id.home.get_or_insert((stem + &places).into());
                return unsaved;
            };
            let map = route.fleet.known.map();
            let is_here = |place: &str| {
                let members = map.partitions.iter().flat_map(|it| &it.members).map(|it| &it.addr);
                place == format!("{nonce:x}")
                    || members.chain(&route.fleet.seeds).any(|it| it == place)
            };
            if matches!(unsaved.error, CommitError::Refused(..))
                && !aim.strip_prefix(&stem).is_some_and(|places| places.split(',').any(is_here))
            {
                let why = format!(
                    "this store has no receipt, but may not be the one that the commit was meant for: \
                     ask the one that its `home` names, {aim}"
                );
                unsaved.error = CommitError::Unknown(Cause::Forgotten, why);
            }
            id.home = Some(aim);
            unsaved
        }
    }

    /// Looks for the receipt of a commit whose home was retired. Any other partition may have inherited it.
    pub(crate) fn ask_heirs(
        &self,
        commit: Prepared,
        mut unsaved: Unsaved,
        done: impl FnOnce(Result<Receipt, Unsaved>) + Send + 'static,
    ) {
        let (commit, client) = (commit.inherited(), self.clone());
        let why = "its partition has been retired, and left no receipt; read the data to find out";
        (unsaved.error, unsaved.stopped_by) =
            (CommitError::Unknown(Cause::Forgotten, why.into()), None);
        self.route().fleet.runtime.spawn(async move {
            let (sender, mut answers) = tokio::sync::mpsc::unbounded_channel();
            let map = client.route().fleet.known.map();
            let heirs =
                Vec::from_iter(map.partitions.iter().map(|it| client.partition(it.id).fork()));
            for (heir, sender) in heirs.iter().zip(std::iter::repeat(sender)) {
                heir.commits().submit(commit.clone(), true, None, move |it| drop(sender.send(it)));
            }
            while let Some(answer) = answers.recv().await {
                match answer.map_err(|it| it.error) {
                    Ok(receipt) => return done(Ok(receipt)),
                    Err(error) if shardroot_wire::is_undecided(&error) => unsaved.error = error,
                    Err(_) => {}
                }
            }
            done(Err(unsaved));
        });
    }

    /// Queues a commit whose identity stays in one store. Unless `would_know` holds of the store that
    /// answers, its refusal says nothing of earlier attempts.
    pub(crate) fn send_home(
        &self,
        (commit, home): (Prepared, Option<Home>),
        caller: Option<std::sync::Arc<Caller>>,
        would_know: impl FnOnce(Origin, Cause) -> bool + Send + 'static,
        done: impl FnOnce(Result<Receipt, Unsaved>) + Send + 'static,
    ) {
        let route = self.route().clone();
        let weigh = move |mut unsaved: Unsaved| {
            let here = Home::of(&route);
            if let CommitError::Refused(cause, _) = unsaved.error
                && here.is_some_and(|here| !would_know(here.origin, cause))
            {
                let why = format!(
                    "partition {} is not the store that this commit was sent to, or has been restored \
                     or forced to recover since, and has no receipt; read the data to find out",
                    route.partition
                );
                unsaved.error = CommitError::Unknown(Cause::Forgotten, why);
                // With this store as its home, the next refusal would be believed.
                return unsaved.at(home);
            }
            unsaved.at(home.or(here))
        };
        self.commits().submit(commit, self.is_named, caller, |it| done(it.map_err(weigh)));
    }
}
