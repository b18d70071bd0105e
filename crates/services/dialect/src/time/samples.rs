//! Arguments for the comparison with PostgreSQL, where random text would hardly ever be valid.
#![cfg_attr(rustfmt, rustfmt::skip)]

pub(super) const UNITS: &[&str] = &[
    "microseconds", "milliseconds", "second", "minute", "hour", "day", "week", "month", "quarter", "year", "decade",
    "century", "millennium", "dow", "isodow", "doy", "isoyear", "epoch", "us", "MS", "s", "m", "hrs", "Days", "mon",
    "y", "julian", "timezone", "fortnight",
];

/// The named zones' rules have not changed in years, so the age of the server's database does not matter.
pub(super) const ZONES: &[&str] = &[
    "UTC", "utc", "Z", "Europe/Berlin", "europe/london", "America/New_York", "America/Los_Angeles", "America/Sao_Paulo",
    "America/St_Johns", "Asia/Kolkata", "Asia/Kathmandu", "Australia/Lord_Howe", "Pacific/Apia", "US/Eastern",
    "Etc/GMT+5", "CET", "CEST", "EST", "PDT", "BST", "UTC+2", "GMT-3", "+02", "-05:30", "+0200", "Mars/Olympus", "",
];
pub(super) const OFFSETS: &[&str] = &["0", "02:00", "-08:00", "05:45", "-1.5 seconds", "100 hours", "1 day"];

/// Around the clocks' changes in those zones, as local times and in UTC.
pub(super) const CHANGES: &[&str] = &[
    "2027-03-28 00:59:59.999999", "2027-03-28 01:00", "2027-03-28 02:00", "2027-03-28 02:30", "2027-03-28 03:00",
    "2027-10-31 00:30", "2027-10-31 01:30", "2027-10-31 02:00", "2027-10-31 02:30", "2027-10-31 03:00",
    "2027-03-14 02:30", "2027-11-07 01:30", "2027-11-07 06:30", "2018-11-04 00:30", "2018-11-04 12:00",
    "2018-02-17 23:30", "2027-04-04 01:45", "2011-12-30 12:00", "1969-12-31 23:59:59.5", "1970-01-01", "1900-01-01",
    "2100-07-01", "2499-10-25 02:30", "9999-07-01", "9999-12-31 12:00",
];

pub(super) const TIMESTAMPS: &[&str] = &[
    "2027-01-31", "2027-1-5", "2027/01/31", "20270131", " 2027-01-31 ", "2027-01-31 +01", "2027-01-31 1:2",
    "2027-01-31T23:59:59Z", "2027-01-31 23:59:59.9999995", "2027-01-31 00:00:00.0000005", "2027-01-31 24:00",
    "2027-01-31 24:00:01", "2027-01-31 23:59:60", "2027-01-31 12:60", "2027-01-31 12:00+0530", "2027-01-31 12:00 -08",
    "2027-01-31 12:00:00+00:53:28", "2027-01-31 12:00+16", "2027-01-31 12:30 am", "2027-01-31 1:30PM",
    "2027-01-31 13:30 pm", "2027-01-31 1:30 am-8", "2027-07-01 12:00 CET", "2027-03-28 02:30 Europe/Berlin",
    "2027-10-31 02:30 Europe/Berlin", "2027-01-31 12:00 UTC+2", "2027-02-29", "2028-02-29", "2027-13-01", "0000-01-01",
    "0001-01-01", "0099-01-01", "9999-12-31 23:59:59.999999", "0001-01-01 BC", "01/02/03", "Jan 31 2027", "epoch",
    "infinity", "",
];
pub(super) const TIMES: &[&str] = &[
    "00:00", "1:2:3", "23:59:59.999999", "23:59:59.9999999", "24:00", "24:01", "12:00:60", "12:00:60.5", "12:00 am",
    "0:30 PM", "12:61", "1230", "12:30.5", "",
];
pub(super) const INTERVALS: &[&str] = &[
    "0", "90", "-1.5", "1 day", "1day", "1 DAY", "-1 days", "1 month - 1 day", "1 year 2 mons -3 days +04:05:06.7",
    "1.5 years", "0.04 years", "1.55 months", "-1.5 weeks", "0.1 days", "1.5 h 2 m", "0.5 us", "1.5 us", "1.2345 ms",
    "2 decades 1 century", "1 quarter", "1 day 1 day", "1.5 seconds 1 ms", "1 hour 02:00", "1.5 days 01:00", "100:00",
    "-00:00:01.5", "1:60", "1 day, 2:00:00", "1 day 5", "@ 1 hour 2 min ago", "1-2", "1 2:03", "P1Y2M3W4DT5H6M7.5S",
    "PT-0.000001S", "P", "2147483647 days", "2147483648 days", "178956971 years", "day", "",
];

pub(super) const TEMPLATES: &[&str] = &[
    "", "YYYY-MM-DD", "yyyy-mm-dd hh24:mi:ss.us", "YYYYMM", "YYYY-MM-DD\"T\"HH24:MI:SS.MS\"Z\"", "HH12:MI AM",
    "HH a.m.", "HH24:MI:SS", "DD \"days\" HH24", "Day DAY day Dy DY dy", "Month MONTH month Mon MON mon",
    "FMDay, FMDDth FMMonth YY", "IYYY-IW-ID IYY IY I", "YYY Y CC Q W WW D DDD J",
    "FMYYYY FMYY FMMM FMHH24 FMMI FMMS FMUS FMDDD", "SSSS FF1 FF4 FF6", "DDTH MMth HH24th", "RM rm FMRM", "AD b.c.",
    "TZ tz OF FMOF TZH:TZM", "%Y-%m-%d", "Quarter Q", "Yyyy mM", "IDDD", "TMDay",
];

/// Each of these texts fits one of the templates, or nearly does.
pub(super) const TEMPLATED: &[&str] = &[
    "202701", "202713", "202700", "2027-01-31", "2027-1-5", "2027-02-30", "2027-01-31 23:59:58", "27-01-31",
    "31 jan 2027",
];
pub(super) const READING_TEMPLATES: &[&str] = &["YYYYMM", "YYYY-MM-DD", "YYYY-MM-DD HH24:MI:SS", "DD Mon YYYY"];
