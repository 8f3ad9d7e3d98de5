/* Whether calls have changed anything that the top level made. It is all that one call can leave for another.

   The objects and variables that exist once the top level has run are kept for good, with a list of what they hold. */

/* Stands for a built-in that is only made on first use, which is no change. */
#define NOT_YET_MADE JS_EXCEPTION

struct State {
    DynBuf holders, contents;
};

static void list_value(DynBuf *list, JSValue value) {
    dbuf_put(list, (uint8_t *)&value, sizeof(value));
}

static void list_address(DynBuf *list, void *address) {
    list_value(list, js_float64((uintptr_t)address));
}

/* By their FNV-1a hash. */
static void list_bytes(DynBuf *list, JSArrayBuffer *buffer) {
    uint64_t hash = 0xcbf29ce484222325;
    for (int index = 0; index < buffer->byte_length; index++)
        hash = (hash ^ buffer->data[index]) * 0x100000001b3;
    list_value(list, js_int32(hash));
    list_value(list, js_int32(hash >> 32));
}

/* False if it cannot tell. */
static bool list_object(DynBuf *list, JSObject *object) {
    JSShapeProperty *keys = get_shape_prop(object->shape);
    list_address(list, object->shape->proto);
    list_value(list, js_int32(object->shape->prop_count * 2 + object->extensible));
    for (int index = 0; index < object->shape->prop_count; index++) {
        list_value(list, js_uint32(keys[index].atom));
        switch (keys[index].flags & JS_PROP_TMASK) {
        case JS_PROP_NORMAL:
            list_value(list, object->prop[index].u.value);
            break;
        case JS_PROP_AUTOINIT:
            list_value(list, NOT_YET_MADE);
            break;
        default:
            list_address(list, object->prop[index].u.getset.getter);
        }
    }
    struct list_head *link;
    switch (object->class_id) {
    case JS_CLASS_ARRAY:
        for (uint32_t index = 0; object->fast_array && index < object->u.array.count; index++)
            list_value(list, object->u.array.u.values[index]);
        return true;
    case JS_CLASS_MAP ... JS_CLASS_WEAKSET:
        list_for_each(link, &object->u.map_state->records) {
            JSMapRecord *record = list_entry(link, JSMapRecord, link);
            list_value(list, record->empty ? JS_UNINITIALIZED : record->key);
            list_value(list, record->empty ? JS_UNINITIALIZED : record->value);
        }
        return true;
    case JS_CLASS_ARRAY_BUFFER:
    case JS_CLASS_SHARED_ARRAY_BUFFER:
        list_bytes(list, object->u.array_buffer);
        return true;
    case JS_CLASS_DATE:
        list_value(list, object->u.object_data);
        return true;
    case JS_CLASS_PROMISE:
        list_value(list, js_int32(object->u.promise_data->promise_state));
        return true;
    case JS_CLASS_ITERATOR_CONCAT ... JS_CLASS_GENERATOR:
    case JS_CLASS_ASYNC_GENERATOR:
        return false;
    default:
        return true;
    }
}

static bool list_contents(JSContext *ctx, DynBuf *list, struct State *state) {
    JSGCObjectHeader **holders = (JSGCObjectHeader **)state->holders.buf;
    struct list_head *link;
    js_dbuf_init(ctx, list);
    /* One that is imported later has state of its own. */
    list_for_each(link, &ctx->loaded_modules)
        list_address(list, link);
    for (size_t index = 0; index < state->holders.size / sizeof(*holders); index++) {
        if (JS_GC_TYPE(holders[index]) == JS_GC_OBJ_TYPE_VAR_REF)
            list_value(list, *((JSVarRef *)holders[index])->pvalue);
        else if (!list_object(list, (JSObject *)holders[index]))
            return false;
    }
    return !dbuf_error(list) && !dbuf_error(&state->holders);
}

/* Null if no later comparison could tell. It is freed with the engine. */
struct State *hence_note_state(JSContext *ctx) {
    struct State *state = js_mallocz_rt(ctx->rt, sizeof(*state));
    if (!state)
        return NULL;
    struct list_head *link;
    js_dbuf_init(ctx, &state->holders);
    list_for_each(link, &ctx->rt->gc_obj_list) {
        JSGCObjectHeader *holder = list_entry(link, JSGCObjectHeader, link);
        if (JS_GC_TYPE(holder) == JS_GC_OBJ_TYPE_JS_OBJECT || JS_GC_TYPE(holder) == JS_GC_OBJ_TYPE_VAR_REF) {
            JS_REF_COUNT(holder)++;
            dbuf_put(&state->holders, (uint8_t *)&holder, sizeof(holder));
        }
    }
    if (!list_contents(ctx, &state->contents, state))
        return NULL;
    /* So that no other value takes the address of one. */
    for (size_t at = 0; at < state->contents.size; at += sizeof(JSValue))
        js_dup(*(JSValue *)(state->contents.buf + at));
    return state;
}

static bool is_identical(JSValue before, JSValue now) {
    if (JS_VALUE_GET_TAG(before) != JS_VALUE_GET_TAG(now))
        return false;
    /* Other values leave a part of their word unset. */
    bool fills_word = JS_VALUE_HAS_REF_COUNT(now) || JS_TAG_IS_FLOAT64(JS_VALUE_GET_TAG(now));
    return fills_word ? JS_VALUE_GET_PTR(before) == JS_VALUE_GET_PTR(now) : JS_VALUE_GET_INT(before) == JS_VALUE_GET_INT(now);
}

bool hence_is_state_unchanged(JSContext *ctx, struct State *state) {
    if (!state)
        return false;
    DynBuf list;
    bool is_same = list_contents(ctx, &list, state) && list.size == state->contents.size;
    JSValue *before = (JSValue *)state->contents.buf, *now = (JSValue *)list.buf;
    for (size_t index = 0; is_same && index < list.size / sizeof(JSValue); index++)
        is_same = JS_IsException(before[index]) || is_identical(before[index], now[index]);
    dbuf_free(&list);
    return is_same;
}
