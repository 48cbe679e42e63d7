//! The folders of a place.

/// One record for each backup.
pub const RECORDS: &str = "backups";
/// Every other byte of the backups.
pub const PACKS: &str = "packs";
/// The leases, and the notes that lie beside them.
pub const LEASES: &str = "leases";
/// The place's own keys, if it is encrypted.
pub const KEYS: &str = "keys";
