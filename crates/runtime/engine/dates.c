/* `Date.parse`. The standard fixes only ISO's form, and packages expect the others to be read as Node reads them.

   So each text gives what it gives there, whether a date or none. The exceptions are forms of ISO 8601 that Node refuses or
   misreads: an offset without minutes, a comma before the decimals, and more than nine decimals. Tests are in `tests/language.rs`. */

struct DateToken {
    enum { DATE_END, DATE_NUMBER, DATE_SPACE, DATE_MARK, DATE_WORD, DATE_MONTH, DATE_ZONE, DATE_HALF_DAY, DATE_T } kind;
    /* A number's first nine digits, a mark's character, a month from 1, or the hours that a zone or a half of the day adds. */
    int value;
    /* In characters. */
    int length;
    /* A number's value if it is read as a second's decimals. */
    int milliseconds;
};

#define NO_FIELD INT32_MIN

struct DateText {
    JSString *text;
    int at;
    struct DateToken next;
    /* The numbers of the day and of the time, in the order in which they came. */
    int day[3], days, time[4], times;
    int named_month, half_day;
    int zone_sign, zone_hours, zone_minutes;
    bool is_iso;
};

static int date_character(struct DateText *it) {
    return it->at < it->text->len ? string_get(it->text, it->at) : 0;
}

static struct DateToken date_word(const char *start, int length) {
    static const struct { char name[4]; int kind, value; } words[] = {
        {"AM", DATE_HALF_DAY, 0}, {"PM", DATE_HALF_DAY, 12}, {"T", DATE_T},
        {"Z", DATE_ZONE}, {"UT", DATE_ZONE}, {"UTC", DATE_ZONE}, {"GMT", DATE_ZONE},
        {"EDT", DATE_ZONE, -4}, {"EST", DATE_ZONE, -5}, {"CDT", DATE_ZONE, -5}, {"CST", DATE_ZONE, -6},
        {"MDT", DATE_ZONE, -6}, {"MST", DATE_ZONE, -7}, {"PDT", DATE_ZONE, -7}, {"PST", DATE_ZONE, -8},
    };
    int month = find_abbrev((const uint8_t *)start, 0, month_names, 12);
    if (month >= 0)
        return (struct DateToken){DATE_MONTH, month + 1};
    for (int index = 0; index < countof(words) && length <= 3; index++) {
        if (!strcmp(start, words[index].name))
            return (struct DateToken){words[index].kind, words[index].value};
    }
    return (struct DateToken){DATE_WORD};
}

static bool is_date_letter(int character) {
    return character >= 'A' && (!lre_is_space(character) || character == 0x2028 || character == 0x2029);
}

/* Gives the next token, and reads the one after. */
static struct DateToken take_date_token(struct DateText *it) {
    struct DateToken taken = it->next, *next = &it->next;
    int start = it->at, character = date_character(it);
    *next = (struct DateToken){DATE_END};
    if (is_digit(character)) {
        next->kind = DATE_NUMBER;
        for (int weight = 100; is_digit(character = date_character(it)); it->at++, weight /= 10) {
            next->value = next->value < 100000000 ? next->value * 10 + character - '0' : next->value;
            next->milliseconds += weight * (character - '0');
        }
    } else if (is_date_letter(character)) {
        char letters[4] = {0};
        for (; is_date_letter(character = date_character(it)); it->at++) {
            if (it->at - start < 3)
                letters[it->at - start] = character < 128 ? to_upper_ascii(character) : '?';
        }
        *next = date_word(letters, it->at - start);
    } else if (character) {
        *next = (struct DateToken){lre_is_space(character) ? DATE_SPACE : DATE_MARK, character};
        /* A remark in brackets is one mark. */
        for (int depth = 0; (character = date_character(it)) && (depth || it->at == start); it->at++)
            depth += (character == '(') - (depth && character == ')');
    }
    next->length = it->at - start;
    return taken;
}

static bool is_date_mark(struct DateToken token, int mark) {
    return token.kind == DATE_MARK && token.value == mark;
}

static bool skip_date_mark(struct DateText *it, int mark) {
    return is_date_mark(it->next, mark) && (take_date_token(it), true);
}

/* 0 if it is no sign. */
static int date_sign(struct DateToken token) {
    return is_date_mark(token, '+') - is_date_mark(token, '-');
}

static bool is_zulu(struct DateToken token) {
    return token.kind == DATE_ZONE && token.length == 1;
}

static bool take_date_digits(struct DateText *it, int length, int least, int most, int *number) {
    bool fits = it->next.kind == DATE_NUMBER && it->next.length == length && it->next.value >= least && it->next.value <= most;
    if (fits)
        *number = take_date_token(it).value;
    return fits;
}

static void set_date_zone(struct DateText *it, int hours) {
    it->zone_sign = hours < 0 ? -1 : 1, it->zone_hours = abs(hours), it->zone_minutes = 0;
}

/* False if it stops short of a whole year, month or day. What it has read by then stays. */
static bool read_iso_day(struct DateText *it) {
    int sign = date_sign(it->next);
    if (sign) {
        struct DateText ahead = *it;
        take_date_token(&ahead);
        if (!take_date_digits(&ahead, 6, 0, 999999, &ahead.day[0]))
            return false;
        /* There is no year -0, and no other form has it. */
        if (sign < 0 && !ahead.day[0])
            return it->at = ahead.at - ahead.next.length, false;
        *it = ahead, it->day[0] *= sign;
    } else if (!take_date_digits(it, 4, 0, 9999, &it->day[0])) {
        return false;
    }
    for (it->days = 1; it->days < 3 && skip_date_mark(it, '-'); it->days++) {
        if (!take_date_digits(it, 2, 1, it->days == 1 ? 12 : 31, &it->day[it->days]))
            return false;
    }
    return it->next.kind == DATE_T || it->next.kind == DATE_END;
}

/* From the `T` to the end of the text. */
static bool read_iso_time(struct DateText *it) {
    take_date_token(it);
    if (!take_date_digits(it, 2, 0, 24, &it->time[0]) || !skip_date_mark(it, ':') || !take_date_digits(it, 2, 0, 59, &it->time[1]))
        return false;
    if (skip_date_mark(it, ':')) {
        if (!take_date_digits(it, 2, 0, 59, &it->time[2]))
            return false;
        if (skip_date_mark(it, '.') || skip_date_mark(it, ',')) {
            if (it->next.kind != DATE_NUMBER || (it->time[0] == 24 && it->next.value))
                return false;
            it->time[3] = take_date_token(it).milliseconds;
        }
    }
    if (is_zulu(it->next)) {
        take_date_token(it);
    } else if (date_sign(it->next)) {
        int both;
        it->zone_sign = date_sign(take_date_token(it)), it->zone_minutes = 0;
        if (take_date_digits(it, 4, 0, 2359, &both))
            it->zone_hours = both / 100, it->zone_minutes = both % 100;
        else if (!take_date_digits(it, 2, 0, 23, &it->zone_hours) || (skip_date_mark(it, ':') && !take_date_digits(it, 2, 0, 59, &it->zone_minutes)))
            return false;
    }
    return it->next.kind == DATE_END && it->zone_minutes < 60;
}

/* Whether a time has begun, and can go on with this number. */
static bool continues_time(struct DateText *it, int number) {
    return it->times > 0 && it->times < 4 && number < (it->times == 3 ? 1000 : 60);
}

static void end_time(struct DateText *it, int last) {
    if (it->times < 4)
        it->time[it->times] = last;
    it->times = 4;
}

/* The mark after a number, and what is still missing, say which field it is. */
static bool place_date_number(struct DateText *it, int number) {
    if (skip_date_mark(it, ':')) {
        bool lacks_minutes = skip_date_mark(it, ':');
        if (it->times >= (lacks_minutes ? 1 : 4))
            return false;
        it->time[it->times] = number, it->times += 1 + lacks_minutes;
        if (!lacks_minutes)
            skip_date_mark(it, '.');
    } else if (skip_date_mark(it, '.') && continues_time(it, number)) {
        it->time[it->times++] = number;
        if (it->next.kind != DATE_NUMBER)
            return false;
        end_time(it, take_date_token(it).milliseconds);
    } else if (it->zone_hours != NO_FIELD && it->zone_minutes == NO_FIELD && number < 60) {
        it->zone_minutes = number;
    } else if (continues_time(it, number)) {
        end_time(it, number);
        return it->next.kind == DATE_END || it->next.kind == DATE_SPACE || is_zulu(it->next) || date_sign(it->next);
    } else if (it->days < 3) {
        it->day[it->days++] = number;
        skip_date_mark(it, '-');
    } else {
        return false;
    }
    return true;
}

static bool read_date_offset(struct DateText *it, int sign) {
    struct DateToken digits = it->next.kind == DATE_NUMBER ? take_date_token(it) : (struct DateToken){0};
    it->zone_sign = sign;
    if (is_date_mark(it->next, ':'))
        return it->zone_hours = digits.value, it->zone_minutes = NO_FIELD, true;
    int both = digits.length > 2 ? digits.value : 100 * digits.value;
    it->zone_hours = both / 100, it->zone_minutes = both % 100;
    return digits.length >= 1 && digits.length <= 4;
}

/* The rest of a text that is not in ISO's form. Words that mean nothing may come only before its first number. */
static bool read_free_date(struct DateText *it) {
    for (bool has_number = it->days; it->next.kind != DATE_END;) {
        struct DateToken token = take_date_token(it);
        bool is_sound = true;
        if (token.kind == DATE_NUMBER)
            is_sound = place_date_number(it, token.value), has_number = true;
        else if (token.kind == DATE_HALF_DAY && it->times)
            it->half_day = token.value;
        else if (token.kind == DATE_MONTH)
            it->named_month = token.value, skip_date_mark(it, '-');
        else if (token.kind == DATE_ZONE && has_number)
            set_date_zone(it, token.value);
        else if (token.kind >= DATE_WORD)
            is_sound = !has_number && it->next.kind != DATE_NUMBER;
        else if (date_sign(token) && (it->times || (!it->zone_hours && !it->zone_minutes)))
            is_sound = read_date_offset(it, date_sign(token)), has_number = true;
        else if (date_sign(token) || is_date_mark(token, ')'))
            is_sound = !has_number;
        if (!is_sound)
            return false;
    }
    return it->days;
}

/* Every zone that is not given is UTC. */
static double time_of_date_text(struct DateText *it) {
    int *numbers = it->day, *time = it->time;
    bool begins_with_year = it->is_iso || numbers[0] < 1 || numbers[0] > 31;
    int year = numbers[begins_with_year ? 0 : it->named_month ? 1 : 2];
    int month = it->named_month ?: numbers[begins_with_year];
    int day = numbers[begins_with_year + !it->named_month];
    if (!it->is_iso && year >= 0 && year < 100)
        year += year < 50 ? 2000 : 1900;
    if (it->half_day != NO_FIELD && time[0] > 12)
        return NAN;
    int hour = it->half_day == NO_FIELD ? time[0] : time[0] % 12 + it->half_day;
    bool is_time = hour < 24 ? time[1] < 60 && time[2] < 60 && time[3] < 1000 : hour == 24 && !(time[1] | time[2] | time[3]);
    double offset = 60.0 * max_int(it->zone_hours, 0) + max_int(it->zone_minutes, 0);
    if (!is_time || month < 1 || month > 12 || day < 1 || day > 31 || 60 * offset > INT32_MAX)
        return NAN;
    return set_date_fields((double[]){year, month - 1, day, hour, time[1] - it->zone_sign * offset, time[2], time[3]}, false);
}

static JSValue REPLACES(js_Date_parse)(JSContext *ctx, JSValueConst receiver, int count, JSValueConst *arguments) {
    JSValue text = JS_ToString(ctx, arguments[0]);
    if (JS_IsException(text))
        return text;
    struct DateText it = {JS_VALUE_GET_STRING(text), .day = {1, 1, 1}, .half_day = NO_FIELD, .zone_hours = NO_FIELD, .zone_minutes = NO_FIELD};
    take_date_token(&it);
    it.is_iso = read_iso_day(&it);
    bool is_read = it.is_iso ? it.next.kind == DATE_END || read_iso_time(&it) : read_free_date(&it);
    JS_FreeValue(ctx, text);
    return js_float64(is_read ? time_of_date_text(&it) : NAN);
}
