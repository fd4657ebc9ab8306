// A night is numbered as in an alert's nNights: it turns at 16:00, and has the date of its evening.

const NIGHT_TURN = 2 / 3;
const MJD_OF_1970 = 40_587;
const DAY_MS = 86_400_000;

const iso = (mjd) => new Date(Math.round((mjd - MJD_OF_1970) * DAY_MS)).toISOString();

export const mjdOf = (date) => new Date(date) / DAY_MS + MJD_OF_1970;
export const nightOf = (mjd) => Math.floor(mjd - NIGHT_TURN);
export const nightStart = (night) => night + NIGHT_TURN;
export const dateOf = (mjd) => iso(mjd).slice(0, 10);
export const nightDateOf = (mjd) => dateOf(nightOf(mjd));
export const clockOf = (mjd) => iso(mjd).slice(11, 16);
export const momentOf = (mjd) => `${dateOf(mjd)} ${clockOf(mjd)}`;
