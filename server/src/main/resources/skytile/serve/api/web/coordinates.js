// Positions as papers, catalogues and this page print them.

const DESIGNATION =
  /^(?:.*J)?\s*(\d\d)(\d\d)(\d\d)\.?(\d*)\s*([+-])\s*(\d\d)(\d\d)(\d\d)\.?(\d*)$/i;
const AXIS = /(?:\b(?:R\.?A|De(?:cl?)?)(?![a-ik-z])\.?|[αδ])(?:[ _]?\(?J?2000(?:\.0)?)?/gi;
const REMARKS = /\bequinox J?2000(?:\.0)?\b|\b(?:ICRS|J2000(?:\.0)?)\b|\(2000(?:\.0)?\)|[=()]/gi;
const FIELD = /([+-]?) ?(\d+\.?\d*|\.\d+)(?![\d.]) ?(deg|''|[hdms°'":])? ?([,;]?) ?/giy;
const UNITS_BY_PLACE = [/^(h|d|deg|°|:)?$/i, /^[m':]?$/i, /^(s|"|'')?$/i];

const plain = (text) =>
  text
    .replace(/[º˚◦∘]/g, "°")
    // Telegrams are plain ASCII.
    .replace(/(?<=\d)o(?= ?\d+')/g, "°")
    .normalize("NFKC")
    .replace(/[−‐-―]/g, "-")
    .replace(/[′’‘]/g, "'")
    .replace(/[”“]/g, '"')
    // Journals set the unit over the decimal point.
    .replace(/(\d)(?:\.([s°'"]+)|([s°'"]+)\.)(\d+)/g, "$1.$4$2$3")
    .replace(/,? and /i, ", ")
    .trim()
    .replace(/\.$/, "");

function fieldsOf(text) {
  const bare = text
    .replace(REMARKS, " ")
    .replace(/\s+:?/g, " ")
    .replace(/ +/g, " ")
    .replace(/^[ ,:]+/, "");
  const matches = [...bare.matchAll(FIELD)];
  const fields = matches.map(([, sign, digits, unit = "", comma]) => ({
    sign,
    digits,
    unit,
    comma,
  }));
  // Beside other numbers, the comma of 83,63 may be a decimal one.
  const isAmbiguous =
    fields.length > 2 && /(?<![.\d])\d+,\d/.test(bare) && /\d +[+-]?\d/.test(bare);
  return matches.map(([whole]) => whole).join("") === bare && !isAmbiguous ? fields : [];
}

const isDegrees = (field) => /^[d°]/i.test(field.unit);

/** NaN unless these are a whole, then minutes and seconds, of which only the last has a fraction. */
function angleOf(fields) {
  const fits = ({ sign, digits, unit, comma }, place) =>
    UNITS_BY_PLACE[place]?.test(unit) &&
    // In a name such as 0235+16, the four digits are hours and minutes of B1950.
    (place === 0 ? !/^\d{4}/.test(digits) : !sign && digits < 60) &&
    (place === fields.length - 1 ? unit !== ":" : !digits.includes(".") && !comma);
  if (fields.length === 0 || !fields.every(fits)) {
    return Number.NaN;
  }
  const size = fields.reduce((sum, { digits }, place) => sum + digits / 60 ** place, 0);
  return fields[0].sign === "-" ? -size : size;
}

function halves(fields) {
  const marked = fields.findIndex(
    (f, i) => i > 0 && (f.sign || isDegrees(f) || fields[i - 1].comma),
  );
  const split = marked < 0 && fields.length % 2 === 0 ? fields.length / 2 : Math.max(0, marked);
  return [fields.slice(0, split), fields.slice(split)];
}

/** The fields of the RA and of the declination, in the order that any labels give. */
function anglesOf(text) {
  const whole = plain(text).replace(DESIGNATION, "$1 $2 $3.$4 $5$6 $7 $8.$9");
  const order = (whole.match(AXIS) ?? [])
    .map((label) => (/^[rα]/i.test(label) ? "r" : "d"))
    .join("");
  const pieces = whole.split(AXIS).map((piece) => piece.replace(REMARKS, " "));
  const filled = pieces.filter((piece) => /\d/.test(piece));
  const isParted = filled.length === 2;
  const hasOtherWords = pieces.some((piece) => !/\d|^[\s,;:]*$/.test(piece));
  // A lone label between the two numbers is the second's, and only a declination comes second unsaid.
  if (
    hasOtherWords ||
    filled.length > 2 ||
    !(isParted ? /^(rd|dr|d)$/ : /^(rd|dr|r|d|)$/).test(order)
  ) {
    return [[], []];
  }
  const angles = isParted
    ? filled.map((piece) => fieldsOf(piece.trim()))
    : halves(fieldsOf(filled.join("").trim()));
  return order === "dr" || (order === "d" && !/\d/.test(pieces[0])) ? angles.reverse() : angles;
}

/** ICRS degrees. An RA is in hours if it says so, or if it has minutes and no sign of degrees. */
export function parsePosition(text) {
  const [first, second] = anglesOf(text);
  const isHours = (some) => /h/i.test(some[0]?.unit);
  const inHours = isHours(first) || (first.length > 1 && !isDegrees(first[0]));
  const [ra, dec] = [angleOf(first) * (inHours ? 15 : 1), angleOf(second)];
  if (!(ra >= 0 && ra <= 360 && Math.abs(dec) <= 90) || isHours(second)) {
    throw new Error(
      `“${text}” is neither an id nor a position on the sky. Try 12:21:34.21 +55:34:28.1, J122134.21+553428.1, or degrees such as 185.3925 +55.5745, with decimal points.`,
    );
  }
  return { ra: ra % 360, dec };
}

function sexagesimal(value, digits, turn) {
  const perSecond = 10 ** digits;
  const ticks = Math.round(value * 3600 * perSecond) % (turn * 3600 * perSecond);
  const two = (part) => `${Math.floor(part)}`.padStart(2, "0");
  const seconds = ((ticks % (60 * perSecond)) / perSecond)
    .toFixed(digits)
    .padStart(digits + 3, "0");
  return `${two(ticks / perSecond / 3600)}:${two((ticks / perSecond / 60) % 60)}:${seconds}`;
}

const signOf = (dec) => (dec < 0 ? "−" : "+");

export const inSexagesimal = ({ ra, dec }) =>
  `${sexagesimal(ra / 15, 3, 24)} ${signOf(dec)}${sexagesimal(Math.abs(dec), 2, 360)}`;

export const inDegrees = ({ ra, dec }, digits = 6) =>
  `${ra.toFixed(digits)}° ${signOf(dec)}${Math.abs(dec).toFixed(digits)}°`;
