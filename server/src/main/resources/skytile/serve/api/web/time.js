// A night is numbered as in an alert's nNights: it turns at 16:00, and has the date of its evening.

const NIGHT_TURN = 2 / 3;
const MJD_OF_1970 = 40_587;
const DAY_MS = 86_400_000;

/** The times that an exposure may have. */
export const [FIRST_MJD, LAST_MJD] = [15_000, 100_000];
export const [FIRST_NIGHT, LAST_NIGHT] = [FIRST_MJD - 1, LAST_MJD - 2];

const iso = (mjd) => new Date(Math.round((mjd - MJD_OF_1970) * DAY_MS)).toISOString();

export const mjdOf = (date) => new Date(date) / DAY_MS + MJD_OF_1970;
export const nightOf = (mjd) => Math.floor(mjd - NIGHT_TURN);
export const nightStart = (night) => night + NIGHT_TURN;
export const dateOf = (mjd) => iso(mjd).slice(0, 10);
export const nightDateOf = (mjd) => dateOf(nightOf(mjd));
export const clockOf = (mjd) => iso(mjd).slice(11, 16);
export const momentOf = (mjd) => `${dateOf(mjd)} ${clockOf(mjd)}`;

/** A browser would read other forms in its own zone, and take 30 February for a day in March. */
export function parseNight(date) {
  const [, ...parts] = date.match(/^(\d{4})-(\d\d?)-(\d\d?)$/) ?? [];
  const full = parts.map((part) => part.padStart(2, "0")).join("-");
  const night = Math.floor(mjdOf(full));
  if (!(night >= FIRST_NIGHT && night <= LAST_NIGHT && dateOf(night) === full)) {
    throw new Error(`“${date}” is not a date such as 2027-01-05, from 1900 to 2132`);
  }
  return night;
}
